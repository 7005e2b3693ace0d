# With `smooth` bounds, `integrate` missed a long pulse

**Who found it.** An independent test of the engine.

**How it showed.** Of 1,000 cells, 159 missed over half of a dose that lasted 40% of the duration.

**The cause.** The first sub-step was the whole duration, and the method has no stage between 0.3 and 0.8 of it.

**The fix.** A sub-step also asks the rates at its middle. Without a formula it lasts a quarter of the duration at most, so every tenth is sampled. With a third, a second independent test still lost 5 of 3,000 doses that lasted 11%, since only their tails were sampled.

**The test.** `ASmoothDoseCountsIfItLastsOverATenthOfTheDuration` in `ode_bounds_test.cpp`, `engine/smooth_bounds_miss_a_long_pulse.py` and `engine/smooth_bounds_miss_a_pulse_of_over_a_tenth.py`. `SmoothEquationsMayTakeOneSubStep` asked for the very sub-step that was wrong, and now counts four.

**What it cost.** The easiest equations with `smooth` bounds take 29 calls in place of 7.
