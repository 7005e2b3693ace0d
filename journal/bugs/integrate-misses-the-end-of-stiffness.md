# `integrate` missed the end of stiffness

**How it showed.** A fast supply stopped within a sub-step, and the level stayed at 1 where 0.82 is right. An independent test of the solver's fixes found it.

**The cause.** An implicit sub-step damps both its move and its estimate of the error by the Jacobian at its start. It never saw that the balance which held a stiff variable had gone.

**The fix.** [The balance is now tested](integrate-sticks-at-a-pole.md).

**The test.** `integrate_misses_the_end_of_stiffness.py` in `tests/cases/science`.

**What it cost.** Nothing more.
