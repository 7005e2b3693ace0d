# An HDF5 enum was read by its codes

An independent test of the imports found it.

**How it showed.** Resting cells became growing ones.

**Cause.** Only the type's base was looked at.

**Fix.** If the model's field has names, the values are read by theirs. One that the model lacks is refused.

**Test.** `test_hdf5_is_read_by_what_its_types_mean` in `tests/system/test_values_in_files.py`.
