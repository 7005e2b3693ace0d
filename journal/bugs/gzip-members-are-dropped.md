# Rows after a damaged gzip member were dropped

An independent test of the imports found it.

**How it showed.** Two agents of four were imported.

**Cause.** `gzread` takes anything without gzip's first bytes for the end.

**Fix.** The reader calls `inflate`, and all of the file must be members.

**Test.** `test_every_member_of_a_gzip_file_is_read_or_the_file_is_refused` in `tests/system/test_values_in_files.py`.
