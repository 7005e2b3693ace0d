# A branch lengthened infusions that were over

**How it showed.** Infusions of 25 steps in place of 5 were accepted after two of three, and the exposure was 17,500 for 37,500. An independent test of archives found it.

**The cause.** A curve was tried only 0, 1 and 30 steps after it fired.

**The fix, and its cost.** [Each past dose is computed whole, or counts as unknown](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/branch_misses_short_dose.py`, and `test_no_declared_dose_is_too_small_to_be_missed` in `test_treatments.py`.
