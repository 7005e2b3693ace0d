# An observable's unit went to the ledger's column

An independent test of Python and the exports found it.

**How it showed.** The count of births was in pg.

**Cause.** The column was renamed, and its label was not. A grid with a slash was looked up by its dataset's name.

**Fix.** The header and the labels take their names from one function.

**Test.** `test_units_and_bins_belong_to_the_columns_that_the_model_gave_them` in `tests/system/test_python_readers.py`.
