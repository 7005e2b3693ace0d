# R's row numbers were refused

An independent test of the imports found it.

**How it showed.** `write.table` gives them no name, and `read.csv` calls them X.

**Cause.** A header could not be one name short, and X was taken for x.

**Fix.** A first cell that is a quoted whole number, beside quoted names and one name too few, is a row number. So is a leading X beside an exact x.
Without quotes the file is ambiguous, and the refusal names the cause.

**Test.** `test_what_other_programs_write_is_read_as_the_clean_file` in `tests/system/test_values_in_files.py`.
