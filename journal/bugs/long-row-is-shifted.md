# A row with a value too many was shifted

An independent test of the imports found it.

**How it showed.** A barcode of 1,200 became 1, and the next field 200.

**Cause.** Empty cells at the end of any row were dropped.

**Fix.** They pass only if the line of names has them, or every row.

**Test.** `test_a_separator_at_the_end_passes_only_if_every_row_has_it` in `tests/system/test_values_in_files.py`.
