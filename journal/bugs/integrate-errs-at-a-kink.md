# A kink added 1,000 tolerances to `integrate`'s error

**Who found it.** Random equations. It was a known issue.

**How it showed.** The area of a triangular pulse was off by up to 1.2%, if the rates were no formula.

**The cause.** The method's estimate gives the first stage 75 times less weight than its result does. A test of third differences caught jumps, but not kinks.

**The fix.** The difference from Simpson's rule sees both, and has replaced that test. The worst of 600 such pulses is off by 2 tolerances. Both estimates can still be small by chance: see [the large runs](../doubt-shortens-a-sub-step.md#what-other-solvers-say).

**The test.** `AKinkAddsNoMoreErrorToOtherRatesEither` and `ASteepSwitchOrARootOfZeroAddsLittleError` in `ode_formula_test.cpp`.

**What it cost.** One more call in each explicit sub-step.
