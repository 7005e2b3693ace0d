# An image with the dimensions Z, Y and X was transposed

An independent test of the imports found it.

**How it showed.** A probe at x = 9, z = 2 read the voxel at x = 2, z = 9.

**Cause.** Labels were used only if they were exactly x, y and z, and otherwise dropped.

**Fix.** `labelled.py` reads all labels on the way in. Axes count in any case, other dimensions are refused, and an array with named columns is a
table.

**Test.** `test_an_image_or_a_grid_is_placed_by_its_labels` in `tests/system/test_python_values.py`.

**Cost.** A DataArray with other dimensions must be renamed, or given as `.values`.
