# A short-lived dose yielded too much

**How it showed.** A reaction made 30 times too much of it. An independent test of the solver and the libraries found it.

**The cause.** Reactions read a sub-step's start, before any of the dose has faded.

**The fix.** A dosed reactant gets sub-steps in which a tenth fades. Reading a predicted end instead gives 0.70 for 0.99 on paper, and changes the bits of every reaction. Loss to cells and vessels is not known when sub-steps are chosen, and has [a fix of its own](dose-that-cells-remove-yields-too-much.md).

**The test.** `short_lived_dose_yields_too_much.py`, and the two `ADoseYieldsItsShare` tests in `long_runs_test.cpp`.

**What it cost.** That case takes 300 sub-steps for 1, in every advance. Such models' bits change, unless they set `sub_steps`.
