# `integrate` failed at kinks, beside poles and on floats

**How it showed.** It ran out of tries at a kink with a rate of 10^6 or more, beside a pole of two variables with a *K* of 10^-9, and on stiff rates in `float`. It was a known issue, from the tests of earlier fixes.

**The cause.** The Jacobian's one nudge was too long for the first two, and too short for the third. And where a narrow balance moves, no stage of a useful length falls within it.

**The fix.** After repeated refusals, nudges of all lengths are tried. That mended floats and balances at rest, but no moving one. So each stage is now first moved to the balance, along the fast reaction, and the rates go on straight from there.

Two guesses were wrong. A balance that is found may be the one behind the pole, once the drive has turned. And rates that are nearly balanced do not show that the end is on the right side, so it is always searched for.

**The test.** Four tests in `ode_test.cpp`, from `SeveralVariablesSlideAlongTheirNarrowPole` on, and `integrate_fails_beside_a_very_narrow_pole.py`.

**What it cost.** Such equations take 10^4 to 10^6 calls. Van der Pol's takes 60,000 for 53,000. The notch of *r* |1 - *x*| - *x*, beyond which the variable runs away, still failed 1 of 40 settings with *r* near 10^6, and 18 near 10^11.
