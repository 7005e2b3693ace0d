# `integrate` failed as two variables died out

**How it showed.** Prey and predators with a catch of *xy* / (*x* + *y*) failed the step once both were tiny. An independent test of the solver and the libraries found it.

**The cause.** Below the absolute tolerance their errors were not controlled, so both landed on 0, where the rate is 0 / 0.

**The fix.** Small variables are tried at 0. If a rate then has no value, but has one with any of several above 0, those are a *ratio*. Their tolerance follows the largest, and near 10^-60 they rest until something supplies them.

Only keeping them off 0 was not chosen: their proportions would be noise, and those decide whether the prey recovers. A first form failed 47 of 60 settings in which a supply is switched on later, since no sub-step passes a jump within
so small a tolerance. The shortest sub-steps therefore have the whole one.

**The test.** `integrate_fails_as_two_variables_die_out.py`, and `VariablesWhoseSumIsBelowTheLineMayDieOutTogether` in `ode_test.cpp`.

**What it cost.** One call of the rates whenever other variables are small, if there are two or more. Dying out takes some 40,000 calls in all.
