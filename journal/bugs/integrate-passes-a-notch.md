# `integrate` passed a notch

**How it showed.** With *x*' = *r* |1 - *x*| - *x* and *r* above 10^10, the variable ran away in about a quarter of the settings. It was a known issue, from the tests of earlier fixes.

**The cause.** The search for a rate that opposes the move follows roughness. That of a pole grows as the search closes in, but that of a notch shrinks, so it gave up early.

**The fix.** If the rate is abrupt, a second search closes in on its smallest sample, while the flanks could meet beyond 0. Of 3,000 settings with *r* up to 10^14, all but one that still fail have *r* above 5 · 10^13, where rounding error hides the notch.
That one has 3.7 · 10^12.

**The test.** `ANotchIsNotPassed` in `ode_test.cpp`. `ANotchMayBeNarrowerThanTheGapBetweenTwoDoubles` shows what is left.

**What it cost.** Nine calls for each factor of four, in sub-steps whose rate has a kink near 0.
