# `integrate` failed as two variables died out

**How it showed.** Prey and predators with a catch of *xy* / (*x* + *y*) failed the step once both were tiny. An independent test of the solver and the libraries found it.

**The cause.** Below the absolute tolerance their errors were not controlled, so both landed on 0, where the rate is 0 / 0.

**The fix.** Small variables are tried at 0. If a rate then has no value, but has one with any of several above 0, those are a *ratio*. Their tolerance follows the largest, and before their rates would underflow, at 10^-60 to 10^-240, they stop shrinking, while their proportions go on changing. Resting there froze the phase of a damped oscillation.

Only keeping them off 0 was not chosen: their proportions would be noise, and those decide whether the prey recovers. A first form failed 47 of 60 settings in which a supply is switched on later, since no sub-step passes a jump within
so small a tolerance. The shortest sub-steps therefore have the whole one.

An independent test of a first form found that resting variables never grew again, and that rates were asked at 0 for levels as high as 10^-4, where a model may throw. Now only levels near the absolute tolerance count as small, and a throw counts as no value. A share in `float` took millions of calls, so rates with stairs make no ratio, and a call that fails with ratios starts again without them.

**The test.** `integrate_fails_as_two_variables_die_out.py`, `integrate_lets_no_faint_ratio_grow_again.py`, `integrate_asks_for_rates_at_zero.py`, `integrate_fails_on_a_share_in_float.py`, and `VariablesWhoseSumIsBelowTheLineMayDieOutTogether` in `ode_test.cpp`.

**What it cost.** One call of the rates whenever other variables are small, if there are two or more. Dying out takes some 100,000 calls in all.
Of 400 random networks with ratios, roots and floats, 340 ran before and all those still do, two with over 30 times the calls. 17 more run now.
