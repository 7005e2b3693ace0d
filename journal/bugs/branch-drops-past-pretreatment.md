# A branch dropped a pretreatment that was over

**How it showed.** It was accepted, and was its own control. An independent test of the fix for missed doses found it.

**The cause.** Any later dose of the origin made it pass for a course that is stopped.

**The fix, and its cost,** are in [past-treatments.md](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/branch_drops_past_pretreatment.py`.
