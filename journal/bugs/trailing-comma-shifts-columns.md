# A separator at the end shifted every column

An independent test of the fixes of files found it.

**How it showed.** A quoted id was taken for R's row number. No release had this.

**Cause.** The fix of [R's row numbers](row-numbers-of-r.md) counted an empty last cell as a value.

**Fix.** It must be filled, as R fills it by default.

**Test.** `test_a_quoted_id_before_a_separator_too_many_is_no_row_number` in `tests/system/test_values_in_files.py`.
