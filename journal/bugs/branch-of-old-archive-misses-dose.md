# A branch of an old archive was not checked for missed doses

**How it showed.** A source that added agents at step 5 went on from step 10 of an archive of 0.1.0, with 100 agents for 150. An independent test of archives found it.

**The cause.** `differences_in_model` answered "cannot be compared" with "no difference", so the check was skipped. It now gives that answer as it is, and the check takes it for another source.

**The fix, and its cost.** [Each past dose is computed whole, or counts as unknown](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/branch_of_old_archive_misses_dose.py`, and `test_no_declared_dose_is_too_small_to_be_missed` in `test_treatments.py`.
