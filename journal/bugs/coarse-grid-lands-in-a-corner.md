# An exported grid landed in a corner of a finer one

An independent test of the imports found it.

**How it showed.** 4 x 4 voxels filled a quarter of 8 x 8.

**Cause.** CSV has only indices, and nothing gave the grid's shape.

**Fix.** The provenance lists the voxels, and other ones are refused, as in HDF5.

**Test.** `test_an_export_is_not_put_into_other_voxels_enums_or_parameters` in `tests/system/test_meanings_of_exports.py`.

**Cost.** An export of 0.2.0 or earlier does not list them, so it cannot be checked.
