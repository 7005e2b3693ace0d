# A branch widened the vessel of a pulse that was over

**How it showed.** It was accepted, and lacked that drug. An independent test of the fix for missed doses found it.

**The cause.** A constant hold was compared by its level alone.

**The fix, and its cost,** are in [past-treatments.md](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/branch_widens_past_pulse.py`.
