# An enum that the file lacked refused the import

An independent test of the fixes of files found it.

**How it showed.** An export of other fields was refused. No release had this.

**Cause.** The check did not ask which columns were read.

**Fix.** As in [one-name-lets-renumbered-enum-through](one-name-lets-renumbered-enum-through.md).

**Test.** `test_an_export_is_not_put_into_other_voxels_enums_or_parameters` in `tests/system/test_meanings_of_exports.py`.
