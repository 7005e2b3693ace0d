# Edited grids and trees were replaced

An independent test of the fixes of files found it.

**How it showed.** Only those in CSV were safe.

**Cause.** Only the names of arrays, and a heading, were checked.

**Fix.** Each carries a checksum. In VTKHDF it follows the end of the HDF5 data, since no attribute can cover the bytes that hold it.

**Test.** `test_an_edited_or_copied_grid_outlives_later_exports` in `tests/system/test_users_files.py`.

**Cost.** Lines and grids are read once more. Those of 0.2.0 and earlier have no checksum, and are still known by their form alone.
