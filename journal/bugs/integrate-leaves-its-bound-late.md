# `integrate` left a bound late, or never

**Who found it.** An independent test of the engine, in two forms.

**How it showed.** A store whose supply passes its demand ended up to 2% off. Under a wave of 7 periods, 286 of 2,000 stores were off by over a tenth, and 38 stayed at 0.

**The cause.** A rate that led outwards was cut to 0 before the control of error saw it. So its error was 0, and sub-steps grew over stretches in which it led inwards.

**The fix.** No rate is cut. A variable that presses on its bound is held for the sub-step, and its uncut change has an error like any other. The cubic through that change shows where the rate turns, and the sub-step ends there. The same cubic finds a bound that is only brushed. We first asked how deep beyond the bound the turn lay. That missed a turn at the very start, and a variable that went on to its other bound.

**The test.** `AStoreUnderAFastWaveLeavesItsBoundWhenItsRateTurns` and `ANarrowStopAtABoundMayBeUnderAWave` in `ode_bounds_test.cpp`, `engine/formula_leaves_its_bound_late.py` and `engine/variable_sticks_to_its_bound_under_a_wave.py`.

**What it cost.** A variable that rests on a bound now takes the sub-steps that its rate needs.
