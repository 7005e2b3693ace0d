# HDF5 with a user block was taken for text

An independent test of the imports found it.

**How it showed.** MATLAB's files were refused as not UTF-8.

**Cause.** The signature was looked for only at byte 0.

**Fix.** It is looked for at each place that the format allows. The library is not asked, since it may read a stranger's file only in a child process.

**Test.** `test_hdf5_is_read_by_what_its_types_mean` in `tests/system/test_values_in_files.py`.
