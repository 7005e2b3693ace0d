# Meters misreported strong sinks

**How it showed.** Four sinks were told 49,758, 573, 0 and 30, and had taken 38,299, 2,792, 122 and 5.3. An independent test of the solver and the libraries found it.

**The cause.** The tolerance is a share of the largest value, which is many times a sink's own.

**The fix.** A metered substance is solved, and its flows are balanced, to rounding.

**The test.** `Meters` in `long_runs_test.cpp`, with clearances up to 10^100.

**What it cost.** [Errors that add up](../errors-that-add-up.md) has what else was tried, and the cost.
