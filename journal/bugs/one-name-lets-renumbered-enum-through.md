# One name turned the check of enums off

An independent test of the fixes of files found it.

**How it showed.** All other numbers were relabelled.

**Cause.** One flag said whether the file had any name.

**Fix.** Each row notes which of its enums were given by number, and only those are checked.

**Test.** `test_an_export_is_not_put_into_other_voxels_enums_or_parameters` in `tests/system/test_meanings_of_exports.py`.
