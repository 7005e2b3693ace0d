# PhysiCell Studio's cells were refused

An independent test of the imports found it.

**How it showed.** Its header names eight columns, and its rows fill four.

**Cause.** Each row needed a value for every name.

**Fix.** The first row sets the width of all. Columns beyond it are empty, and the model need not have them, unless they are needed.

**Test.** `test_what_other_programs_write_is_read_as_the_clean_file` in `tests/system/test_values_in_files.py`.

**Cost.** If every row of a file lacks the same value, that cannot be told from a column that is not filled.
