# An arm lacked an infusion that began at step 0

**How it showed.** A branch after the first infusion of a course was accepted. An independent test of archives found it.

**The cause.** A hold that had last fired at step 0 passed for a setting, whatever its curve did.

**The fix, and its cost.** [Each past dose is computed whole, or counts as unknown](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `test_no_declared_dose_is_too_small_to_be_missed` in `test_treatments.py`.
