# `--origin` moved agents out of a flat world

An independent test of the imports found it.

**How it showed.** The advice to ignore the column changed nothing.

**Cause.** The flat axis was shifted too.

**Fix.** There 0 stays 0. Other values are still shifted, since a section at z = 5 is imported so.

**Test.** `test_what_other_programs_write_is_read_as_the_clean_file` in `tests/system/test_values_in_files.py`.
