# `integrate` stopped a voltage at 0

**How it showed.** With Goldman's current, a rising voltage stayed at 0 or failed the step. An independent test of the solver and the libraries found it.

**The cause.** Every variable lands on 0, where that rate is 0 / 0, with rounding error beside it.

**The fix.** A rate that has no value at 0, but has one on both sides, is bridged by a straight line.

**The test.** `integrate_stops_a_voltage_at_zero.py`.

**What it cost.** One call for each variable that comes near 0.
