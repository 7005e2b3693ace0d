# A meter misreported a perfect source

**How it showed.** In centimetres it told 4.8 times the mass, and in metres none. An independent test of the solver and the libraries found it.

**The cause.** The saturation less the voxel's mean was only rounding error.

**The fix.** A metered source's clearance counts up to 2^24 times the voxel's own.

**The test.** `meter_misreports_a_perfect_source.py`.

**What it cost.** The voxel is about 10^-7 below the saturation. A perfect sink in the same voxel fails the run.
