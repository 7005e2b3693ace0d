# A branch changed a level that a hold had washed out

**How it showed.** It was accepted, and was its own control. An independent test of the fix for missed doses found it.

**The cause.** Each arm's hold was reckoned against its own `fixed` levels.

**The fix, and its cost,** are in [past-treatments.md](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/branch_after_washout.py`.
