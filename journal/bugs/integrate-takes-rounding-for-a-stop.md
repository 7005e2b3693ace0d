# `integrate` took rounding at a faint balance for a stop

**Who found it.** A unit test, once the sub-steps had changed. With other seeds 0.4.0 fails too.

**How it showed.** With *x*' = *s* - *k* *x*^0.1, whose balance is at 10^-89, 3 of 800 calls failed.

**The cause.** The rate's noise was taken from its slope. But the terms that cancel are ten times as large as that shows, so a move of a few doubles seemed to turn the rate abruptly.

**The fix.** A variable with a faint balance is allowed 2^-46 of its size as noise. None of the 800 fails.

**The test.** `ARootMayBalanceFarBelowTheTolerance` in `ode_test.cpp`.

**What it cost.** Nothing. Those calls take 30% fewer calls of the rates.
