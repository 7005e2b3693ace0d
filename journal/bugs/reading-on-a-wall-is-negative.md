# A reading on a wall was negative

**How it showed.** On a far wall that is held at 0, an agent read -2 · 10^-15. An independent test of the solver and the libraries found it.

**The cause.** The voxel was clamped, but not the fraction, which rounding put above 1.

**The fix.** The place is clamped first.

**The test.** `readings_test.cpp`.

**What it cost.** None.
