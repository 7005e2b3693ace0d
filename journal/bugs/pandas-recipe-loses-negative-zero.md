# A negative zero did not come through pandas

An independent test of the imports found it.

**How it showed.** The run went on with other random numbers.

**Cause.** pandas reads `-0` as a whole number.

**Fix.** CSV has `-0.0`.

**Test.** `test_a_negative_zero_comes_through_pandas` in `tests/system/test_meanings_of_exports.py`.
