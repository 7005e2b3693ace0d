# `--recode` could not name a column with a colon

An independent test of the imports found it.

**How it showed.** PhysiCell's `custom:state` was refused.

**Cause.** The option was cut at its first colon, before the file's names were known.

**Fix.** It is cut after the longest name that the file has.

**Test.** `test_what_other_programs_write_is_read_as_the_clean_file` in `tests/system/test_values_in_files.py`.
