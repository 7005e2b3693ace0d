# NaN beside None became the default

An independent test of the imports found it.

**How it showed.** `[None, nan, 3]` gave 1, 1 and 3.

**Cause.** pandas takes both for gaps.

**Fix.** Where None or NA marks the gaps, NaN is a value. The first try made it one in every column of objects, which ended the refusal of gaps that
may be lost NaNs.

**Test.** `test_nan_beside_a_gap_and_a_table_of_float32_keep_their_values` in `tests/system/test_meanings_of_exports.py`.
