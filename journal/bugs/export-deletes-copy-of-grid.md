# An export deleted a user's copy of a grid

An independent test of the fixes of files found it.

**How it showed.** `t.grid.cue.step40.vtkhdf` went with the export that was replaced. No release had this.

**Cause.** Its content was an export's, and its name was not compared with that.

**Fix.** The name must be that of the array inside.

**Test.** `test_an_edited_or_copied_grid_outlives_later_exports` in `tests/system/test_users_files.py`.
