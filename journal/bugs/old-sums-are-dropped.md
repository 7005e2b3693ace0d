# A broken connection rolled a long run back

An independent test at the system's limits found it in 0.4.0. A run with 100 sums was 7,000 steps past its last save, and one broken connection sent it back there.

**Cause.** A node kept 16 MiB of its reports, and dropped the oldest in silence. Saves were spaced by the ledger's rows, which are a quarter of the size.

**Fix.** Nodes drop nothing since the last announced step. [The coordinator counts what they keep](../one-base-step.md), and announces a step at 16 MiB.

**Tests.** `LongIntervals.ManySumsCostNoStepAndAreReportedAFewAtATime`, and [the case](../../tests/cases/limits/broken_link_rolls_long_run_back.py).

**Cost.** A run with a very long `--save-every` announces steps that it does not name sooner than it did.
