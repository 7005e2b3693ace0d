# An image with NaN depended on its array's type

An independent test of the imports found it.

**How it showed.** `--reuse` took the same values as float64 for another run.

**Cause.** NaN and the infinities did not count as fitting in a float.

**Fix.** They do, and every NaN is stored with the same bits.

**Test.** `test_equal_images_are_the_same_whatever_their_bytes` in `tests/system/test_values_in_files.py`.
