# A cell's clocks drifted with short steps

**How it showed.** With steps of 0.01 min, the last days of necrotic debris took 28% too long. With steps of 0.0001 min the end of a fixed phase ran 22% fast, and with 0.00002 it never came. Slow repair of damage did nothing. An independent test of the solver and the libraries found it by reading.

**The cause.** These fields are floats, and each step's change was rounded the same way.

**The fix.** Where rounding would misstate a change by over a thousandth, it goes up or down by chance, with the right mean. Doubles would be simpler, but stored runs have these fields as floats.

**The test.** `CellClocks` in `cell_test.cpp`, and `test_damage_is_repaired_at_any_rate`.

**What it cost.** Such cells draw one more number in a step, so those runs change their bits. `DeathModel` is given no generator, and draws from its clock and its volume. It can still stall after 2^23 steps of one death, if the volume has stopped too. A volume stops short of its target by 6 · 10^-8 over its rate times the step, which is 0.1% for the default rates of growth and steps of 0.01 min.
