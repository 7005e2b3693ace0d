# `integrate` passed a narrow pole

**How it showed.** With the rate (1 - *x*) / (*K* + 1 - *x*) and *K* below 10^-4, a share grew far beyond 1. The tests of [the safeguards](../equations-in-a-cell.md#safeguards) found it.

**The cause.** The rate is nearly the same on both sides of the pole, which adds only about *K* to a sub-step's estimate of its error.

**The fix.** Before a sub-step is accepted, the rates are taken at nine points on its way. If their eighth difference is above rounding error, the stretch is halved, the rougher half first. A rate that then grows fourfold is a pole, and the sub-step is shortened.
Beside a pole, the Jacobian's nudge shrinks until the rate is straight within it. Without that, a quarter of the cases ran out of tries.

A lower default tolerance would only move the limit, and costs the implicit method twice the calls for each factor of ten.

**The test.** `AnAmountStaysBelowItsTotalHoweverNarrowThePoleThere` in `ode_test.cpp`: 173 of its 200 cases were wrong. In 1,500 more for each decade of *K*, none was wrong or failed down to 10^-10 of the total. In the next decade 4 were wrong, and below 10^-13 most are: the pole is then a few hundred doubles wide.

**What it cost.** Two to three times the calls of the rates: 150 for a short, smooth call, 1,880 for Robertson's reactions and 53,000 for Van der Pol's. Rates that are computed in `float` look rough everywhere, and took 1,860 in place of 150. Results that met no pole keep their bits.
