# A branch that was too large to try missed a dose

**Found by** a reading of the code.

**How it showed.** The treated arm was its control, with exit code 0.

**Cause.** Nothing was tried unless three states fitted in the client's memory, and a trial that ran out of memory counted as an effect.

**Fix.** Windows of the state are tried, and what is not seen to act is asked about. See [past-treatments.md](../past-treatments.md#what-cannot-be-tried-is-asked), also for the options that lost.

**Test.** `tests/cases/archives/branch_too_large_to_try_misses_dose.py`, and `tests/system/test_treatments.py`.

**Cost.** The client reads at least one window, of some 10,000 agents and voxels. A parameter that no window shows, such as a reaction's rate, is asked about. So is any of a rule, if the model declares outside calls.
