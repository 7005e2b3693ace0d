# A branch missed a dose that was edited in a rule

**Found by** a reading of the code.

**How it showed.** The treated arm was its control, with exit code 0.

**Cause.** Only parameters were tried, since an edit's control is the origin's plug-in.

**Fix.** That is the control if the user has built it. Otherwise the edit must leave the past as it was. See [past-treatments.md](../past-treatments.md#what-cannot-be-tried-is-asked), also for the options that lost.

**Test.** `tests/cases/archives/branch_misses_dose_in_edited_rule.py`, and `tests/system/test_treatments.py`.

**Cost.** An edit that changes the past is asked about if CMake, another user or another release built the origin.
