# A dose that cells or vessels removed yielded too much

**How it showed.** A reaction made 30 times too much of it. It was what [an earlier fix](short-lived-dose-yields-too-much.md) had left.

**The cause.** The ends of backward Euler's sub-steps add up to a dose's exact exposure. Reactions read the starts, which are those ends and the dose itself. That one reading is too much by the share that fades in a sub-step.

**The fix.** For eight sub-steps after a dose, reactions read the end of a trial instead. Two more trials keep this from doing harm. One gives the chance that what starts in a voxel survives, so that a dose which only spreads is seen whole.
The other bounds what is left out by the doses themselves, so that a wash, a dose of 0, and what cells secrete elsewhere are treated as before.

| Not chosen | |
| --- | --- |
| Reactions skip the dose for one sub-step | Exact in the end, and built first. But the product came a whole step late |
| More sub-steps, chosen from the cells' rates | Right for any law. But a perfect sink would ask for 10,000, and each change of their length loses or repeats one reading of what cells have secreted |
| Keep the values from before the dose | A treatment would change the grids that a state has, and so break branches |

**The test.** The five tests of doses in `long_runs_test.cpp`, from `ADoseYieldsItsShareHoweverFastCellsTakeIt` on.

**What it cost.** Those eight sub-steps take four solves each, if any voxel loses over a tenth in one. That also holds at the start of a run with `initial`. Such models' bits change.
A change that only multiplies counts as no dose. Other laws keep the error of any change that is over within a sub-step.
