# `integrate` failed on a root with a faint balance

**How it showed.** *y*' = 0.01 - 10^7 √*y* ran out of tries, as did 88 of 160 such settings. It was a known issue, from the tests of earlier fixes.

**The cause.** The balance, 10^-18, is far within the absolute tolerance, and so within every nudge of the Jacobian. The variable bounced off it for ever. From 0, every second try also counted as a landing, so sub-steps stayed explicit.

**The fix.** Once the rates are in doubt, a balance is sought between 0 and the tolerance. If there is one, that variable's tolerance follows it. Only so many landings put off the implicit sub-steps.

**The test.** `ARootMayBalanceFarBelowTheTolerance` in `ode_test.cpp`.

**What it cost.** Up to 12 calls for each such variable in each sub-step, and some 10^4 in all.
