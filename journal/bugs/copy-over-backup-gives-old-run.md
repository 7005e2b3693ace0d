# A run copied over its trial was read as the trial

An independent test of the archives found it.

**How it showed.** `verify` passed, and `archive` gave step 20 of a run that had 60.

**Cause.** Two runs counted as one if they had the same states.

**Fix.** Runs in one folder must also keep and record the same, and none may have gone past the end of the one that is read.

**Test.** `test_a_run_that_is_copied_over_its_shorter_trial_is_not_read_as_the_trial` in `tests/system/test_users_files.py`.
