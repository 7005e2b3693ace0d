# Uneven coordinates are ignored

An independent test of Python found it. A mask is made with `to_xarray()` from a list of a vessel's voxels, so its coordinates have gaps; halosim spreads its planes evenly over the world, and the vessels lie elsewhere, with no word.

**Cause.** Coordinates were only sorted.

**Fix.** They are refused if one gap is half as wide again as another. A stricter bound would refuse rounded ones.

**Test.** `imports/uneven_coordinates_are_ignored`. **Cost.** None.
