# An HDF5 export of 0.2.0 went on with the model's defaults

An independent test of the fixes of files found it.

**How it showed.** It passed for a continuation.

**Cause.** Only the provenance's new list was read.

**Fix.** Without that, `/settings` is read.

**Test.** `test_the_settings_of_an_earlier_releases_hdf5_are_checked_too` in `tests/system/test_meanings_of_exports.py`.
