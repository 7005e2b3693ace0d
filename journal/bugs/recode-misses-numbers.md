# `--recode` missed 1.0 for 1

An independent test of the imports found it.

**How it showed.** Codes from pandas kept the model's meaning, with no word.

**Cause.** It compared text.

**Fix.** An old value that is a number stands for all its spellings.

**Test.** `test_what_other_programs_write_is_read_as_the_clean_file` in `tests/system/test_values_in_files.py`.
