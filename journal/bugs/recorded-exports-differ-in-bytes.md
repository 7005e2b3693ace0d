# Streams and VTKHDF files of the same rows differed

**Found by** reading the manual, which admitted it.

**How it showed.** The values were equal, and the bytes were not.

**Cause.** A stream's batches followed the saves, and HDF5 stored the time in each object.

**Fix.** A batch ends at the first step with which it has a mebibyte. HDF5 stores no times.

**Test.** `tests/system/test_diff_verify_and_check.py`.

**Cost.** One more copy of a step's rows in memory. The rows of a *state* still come in no set order, as files.md says: no release has promised one, and it would take a sort of all agents.
