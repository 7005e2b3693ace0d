# True in a mask was 255

An independent test of the imports found it.

**How it showed.** A test for 1 found no bone in a mask from Pillow.

**Cause.** NumPy takes any byte but 0 for True, and saves the byte.

**Fix.** A bool is read as 0 or 1, from `.npy` and from HDF5.

**Test.** `test_equal_images_are_the_same_whatever_their_bytes` in `tests/system/test_values_in_files.py`.
