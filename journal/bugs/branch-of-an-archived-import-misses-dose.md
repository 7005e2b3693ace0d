# A branch of an archived import missed a dose

**Found by** a reading of the fix for [an untreated arm](untreated-arm-of-an-import-is-refused.md).

**How it showed.** The treated arm was its control, with exit code 0.

**Cause.** A past that could not be computed counted as one in which nothing had acted.

**Fix.** An idle parameter is then asked about, unless it is seen to have another use. See [past-treatments.md](../past-treatments.md#what-cannot-be-tried-is-asked), also for the options that lost.

**Test.** `tests/cases/archives/branch_of_an_archived_import_misses_dose.py`, and `tests/system/test_treatments.py`.

**Cost.** So is a harmless one for which no use is found.
