# Whole numbers in float32 lost digits with no word

An independent test of the imports found it.

**How it showed.** Two barcodes became one.

**Cause.** A double's limit was applied to every floating-point type.

**Fix.** The dataset's own type sets it.

**Test.** `test_values_that_cannot_be_what_was_meant_are_refused` in `tests/system/test_meanings_of_exports.py`.
