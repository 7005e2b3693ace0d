# A repeated chain took an earlier release's rows

**Found by** an independent test of upgrades.

**How it showed.** Lost rows were replaced by another run's, with exit code 0.

**Cause.** Any archive of an earlier release with equal sources belonged to the chain.

**Fix.** It does not if the jobs can be traced back to the first without it. That left a gap, and [the plug-ins now decide](chain-mixes-two-releases.md).

**Test.** `tests/cases/jobs/repeated_chain_takes_rows_of_old_release.py`.

**Cost.** None is left.
