# A control arm was refused after a change of a grid

**How it showed.** It set a parameter to the value that it had. An independent test of the fix for missed doses found it.

**The cause.** Settings were compared as they were typed.

**The fix, and its cost,** are in [past-treatments.md](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/control_arm_is_refused.py`.
