# H8: results could not be read

The review of 1c83617 found the first cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| VTK found no values in a grid of one step, or of a flat world | It expects no axis that has one entry, in time or space | Those axes are left out |
| A grid with `/` in its name had no HDF5 export | That parts a path | It is written `%2F` |
| Nor had a kind with 3,600 fields | The list of their names passed 64 KB, the limit of an attribute in the oldest format | Files have the format of HDF5 1.8 |
| A frame with a field `x` could not be given back | Its column `field.x` was taken for a part of a vector | A vector has all three parts, and a frame remembers which of its columns only look so |

**Tests.** `tests/system/test_exports_of_any_model.py`.

**Cost.** Libraries before HDF5 1.8 cannot read the exports. A grid's array in VTKHDF has fewer axes in these cases.

**An attempt to break it** found that grids called `a/b` and `a%2Fb` got one name. `%2` is now written `%252`.
