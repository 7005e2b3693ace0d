# A huge radius crashed a grid

An independent test of the engine found it in 0.2.0.

**How it showed.** With a radius of 1e30, three nodes crashed.

**Cause.** The slack took the world's box so far past its wall that a voxel's number overflowed.

**The fix.** The slack follows only the world's sides.

**Test.** `test_extreme_models.py`.

**Cost.** None is known.
