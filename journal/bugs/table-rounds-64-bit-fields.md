# `table` rounded 64-bit fields

An independent test of Python and the exports found it.

**How it showed.** All barcodes differed from those of the CSV file.

**Cause.** pandas fills the rows of a kind that lacks the field with NaN, and so makes it floating-point.

**Fix.** Types are chosen from the kinds' schemas before they are joined: nullable ones for gaps, and objects where no number holds both.

**Test.** `test_names_and_large_numbers_go_in_and_out_beside_a_kind_that_lacks_them` in `tests/system/test_python_values.py`.

**Cost.** Such gaps are `NA`, and no longer NaN.
