# NaN beside None was refused in links and whole numbers

An independent test of the fixes of files found it.

**How it showed.** `[None, 1, nan]` was no longer taken. No release had this.

**Cause.** The fix of [NaN beside None](nan-beside-none-becomes-default.md) made it a value in any field.

**Fix.** Python marks such a NaN, and the command decides by the field's type.

**Test.** `test_nan_among_other_gaps_is_a_gap_in_a_field_that_has_no_nan` in `tests/system/test_python_values.py`.
