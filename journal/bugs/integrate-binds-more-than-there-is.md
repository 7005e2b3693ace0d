# `integrate` bound more than there was

**How it showed.** A fast binding followed its rising ligand to 30, with 28.5 receptors. An independent test of the solver's fixes found it.

**The cause.** The sub-step ended on a balance that had become unstable on the way.

**The fix.** [The balance is now tested](integrate-sticks-at-a-pole.md).

**The test.** `integrate_binds_more_than_there_is.py` in `tests/cases/science`.

**What it cost.** Nothing more.
