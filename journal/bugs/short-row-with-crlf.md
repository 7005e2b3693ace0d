# A short row was accepted with CR LF

An independent test of the imports found it.

**How it showed.** Its values were shifted, and the last took its default.

**Cause.** libcsv reports two ends of the row, and the second added an empty cell.

**Fix.** The second is passed over. The reader keeps its way of cutting rows, since taking the separator from the header would end the refusal of
files that have two.

**Test.** `test_a_row_that_lacks_a_value_is_refused` in `tests/system/test_values_in_files.py`.
