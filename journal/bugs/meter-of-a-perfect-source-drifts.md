# The meter of a perfect source drifts

**How it showed.** It is off by 3 · 10^-9 after 3 steps, and by 5 · 10^-8 after 1,000. A review of [the earlier fix](meter-misreports-a-perfect-source.md) asked whether that keeps the promise of rounding error, and it does not.

**The cause.** The meter gives clearance · (saturation - mean). The mean is a double, so the answer comes in steps of the clearance times the saturation's last place, which is 2^-29 of the voxel's own exchange.

**Not mended.** A lower cap on the clearance gains a digit in the meter for each that it loses in the voxel's level. Both together need a mean with more digits, which is a second grid in the state, and a solver that knows how far
each voxel is from each saturation.

**The manual was wrong instead.** It promised both "to rounding" and "about six digits". Neither holds: with a diffusion of 10^5 in place of 600, the total is off by 10^-5 after 1,000 steps, since the error goes on when the box is full.
What is bounded is the error of one step, as a share of the saturation times the voxel's own clearance times the step. In 16 settings, with diffusions of 1 to 10^7, four saturations and 1 to 100 sub-steps, the worst was 1.5 · 10^-8. The manual now says 2 · 10^-8.

**The test.** `meter_of_a_perfect_source_drifts.py` checks that bound in each of 1,000 steps, for three diffusions. A weaker promise is no fix, so the bug is open, and `meter_of_a_perfect_source_loses_digits.py` shows it.
