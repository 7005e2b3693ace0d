# An edited source dropped a dose that was over

**How it showed.** It was accepted, and was its own control. An independent test of the fix for missed doses found it.

**The cause.** Only the edited source's own treatments were looked at.

**The fix, and its cost,** are in [past-treatments.md](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/edited_branch_drops_past_dose.py`.
