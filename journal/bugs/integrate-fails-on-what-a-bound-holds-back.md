# `integrate` failed on rates that a bound holds back

**Who found it.** An independent test of the new sub-steps, before their release.

**How it showed.** An empty store failed the run if its rate was minus infinity at the bound, as with a logarithm. So did one under 38 waves at a tolerance of 10^-8, though its rate never turned. 0.4.0 kept both at 0.

**The cause.** [Outward rates were no longer cut](integrate-leaves-its-bound-late.md). An infinite one made the error NaN. A finite one was followed to the full tolerance of a level of 0, however far it was from turning.

**The fix.** An infinite outward rate counts as 0. A held rate that is steady over the sub-step needs only three digits.

**The test.** `WhatABoundHoldsBackMayBeInfiniteOrSwingFast` in `ode_bounds_test.cpp`, `engine/infinite_rate_on_a_bound_fails_the_run.py` and `engine/empty_store_under_a_wave_fails_the_run.py`.

**What it cost.** Nothing more. Each wave of a held rate still takes sub-steps, where 0.4.0 took none.
