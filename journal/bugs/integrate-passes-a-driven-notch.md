# A formula passed a notch under a changing drive

**Who found it.** An independent test of the engine, in two forms.

**How it showed.** With a rising drive, 169 of 1,000 levels ran through their stop. With an inhibitor that was absent, and raised to the power 2.5, up to all did.

**The cause.** The search for a dip took three doubts for an all-clear. It did not start if the drive began at 0, or if the formula was rough at the start, as a power of 0 is. And it could use up its halvings on a flank that was neither clear nor slow.

**The fix.** Intervals now hold every value where the formula is rough too, and a constant is smooth. A stretch is clear if it is fast for either the old or the new values of the other variables. If the halvings run out, the sub-step is shortened. Of 840 stops of 42 forms, 118 were passed, and now none is.

**The test.** `NoDriveHidesANotch` and `AnIntervalHoldsEveryValue` in `ode_formula_test.cpp`, and `engine/formula_passes_a_notch_under_a_rising_drive.py`.

**What it cost.** Each operation on intervals does a little more.
