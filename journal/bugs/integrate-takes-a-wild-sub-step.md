# `integrate` took a wild sub-step

**Who found it.** An independent test of the engine.

**How it showed.** Logistic growth, written as a formula, gave -4.33 for 0.9975, with exit code 0. Of 3 million random calls, 28 were off by 1 to 10%.

**The cause.** The short way began with the whole duration, and took a sub-step on the method's own estimate of the error alone. Far outside the range in which that estimate means anything, it still passes through 0.

**The fix.** Every explicit sub-step, on either way, is judged by one function. It adds the difference from Simpson's rule, and Hairer and Wanner's test of stiffness. The worst of 3 million calls fell from 15,479 tolerances to 0.9. Our first guess was to allow only a tenth of the duration. That would just have moved the bug to ten times the rate.

**The test.** `LogisticGrowthTakesNoWildSubStep` in `ode_formula_test.cpp`, and `engine/formula_takes_a_wild_sub_step.py`.

**What it cost.** One more call of the rates in each sub-step. For those logistic calls, 56 in place of 53.
