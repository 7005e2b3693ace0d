# An agent stuck to an image's floor

An independent test of the science found it in 0.2.0.

**How it showed.** 50 moves of 1 along a floor went 4.7.

**Cause.** The square that `slide` sweeps took in the floor beside the path.

**The fix.** A column of voxels that is solid beside the agent already does not stop it.

**Test.** `image_test.cpp`.

**Cost.** None is known.
