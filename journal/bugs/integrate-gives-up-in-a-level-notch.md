# `integrate` gave up in a notch with level sides

**Who found it.** Random equations. It was a known issue.

**How it showed.** A formula such as min(1, abs(1 - *x*) / *K*) - 0.5 failed the step, or took millions of calls, for 108 of 840 stops.

**The cause.** The balance of a narrow variable was sought over 16 tolerances, in which no sample fell into the notch.

**The fix.** If that finds nothing, it is sought over 16 times the nudge that gave the slope. To try every length between took up to ten times the calls. With 64 nudges, 24 of 600 still failed. Below 2^-42 of the variable it is not tried, since it then held variables in notches that stop nothing.

**The test.** `ANotchWithLevelSidesHoldsAVariableHoweverNarrow` and `ANotchThatStopsNothingMayBeOnlySomeDoublesWide` in `ode_formula_test.cpp`.

**What it cost.** A second search, where the first has failed.
