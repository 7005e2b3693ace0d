# One column of a table filled two

An independent test of the imports found it.

**How it showed.** The file lacked T, and the model read t for it.

**Cause.** Each declared column looked for its name in any case, alone.

**Fix.** A file's column in another case counts only if it also has no better match among those declared.

**Test.** `test_a_table_gets_no_value_from_another_column_or_row` in `tests/system/test_values_in_files.py`.
