# A formula could not cross Goldman's hole unless it was at 0

**Who found it.** An independent test of the new sub-steps. 0.4.0 has it too.

**How it showed.** With the current *x* / (1 - exp(-*x*)) of *x* = (*V* + 2) / 26, a formula failed the run, where any C++ took 240 calls.

**The cause.** The ranges led the search to the few doubles at which the divisor rounds to 0, and those passed for a stop.

**The fix.** A stretch with a division by 0 is not halved below 2^-44 of the variable, or 2^-13 of the absolute tolerance. A true pole that is narrower is left to the samples, as for other rates. Notches have finite ranges, and are sought as before.

**The test.** `GoldmansHoleIsCrossedWhereverItLies` in `ode_formula_test.cpp`, and `engine/formula_cannot_cross_goldmans_hole.py`.

**What it cost.** A formula has no advantage at poles below about 10^-13.
