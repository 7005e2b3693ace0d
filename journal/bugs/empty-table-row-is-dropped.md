# A table's empty row was dropped

An independent test of the imports found it.

**How it showed.** All later rows moved up by an hour.

**Cause.** A line of only separators counted as blank.

**Fix.** A table refuses such a row if a filled one follows. At the end they still pass, since spreadsheets write them.

**Test.** `test_a_table_gets_no_value_from_another_column_or_row` in `tests/system/test_values_in_files.py`.
