# A table of float32 reached the model with other values

An independent test of the imports found it.

**How it showed.** Two equal frames gave two digests.

**Cause.** The shortest digits of a float are those of another double.

**Fix.** Its columns are widened first.

**Test.** `test_nan_beside_a_gap_and_a_table_of_float32_keep_their_values` in `tests/system/test_meanings_of_exports.py`.
