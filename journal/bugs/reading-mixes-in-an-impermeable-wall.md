# Readings mixed in an impermeable wall

**How it showed.** In tissue at 1, a cell beside bone read 0.55, and a gradient. An independent test of the solver and the libraries found it.

**The cause.** Readings interpolated across shut faces.

**The fix.** At a sharp change, each voxel counts by its `relative_diffusion`, and a diagonal one only as far as a way leads to it. A mirror at 0 alone would have left slow walls, and the corners of thin ones.

**The test.** `readings_test.cpp`.

**What it cost.** 8 bytes a voxel, and a look at 27 voxels for each reading, with `relative_diffusion` only.
