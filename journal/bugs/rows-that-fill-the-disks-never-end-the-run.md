# Rows that filled the disks never ended the run

An independent test of the core found it in 0.2.0.

**How it showed.** Eight minutes after its frames had filled all disks, the run was still trying, and had not said what it needed.

**The cause.** Only the state counted towards what a save needs, and that did fit.

**The fix.** The rows count too, at the size of the last segment.

**Tests.** The case `rows_that_fill_the_disks_never_end_the_run`.

**What it cost.** None. A run whose very first segment does not fit still waits for room, and says so.
