# 1e-50 was refused for a float

An independent test of the imports found it.

**How it showed.** HDF5 and Python took it as 0.

**Cause.** `from_chars` reports an underflow as it does an overflow.

**Fix.** A number that rounds to zero is zero.

**Test.** `test_a_number_too_small_for_its_field_is_zero_and_one_too_large_is_refused` in `tests/system/test_values_in_files.py`.
