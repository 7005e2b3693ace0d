# `--reuse` reported an earlier release's result

**Found by** an independent test of archives and upgrades.

**How it showed.** After `halo migrate DIR MODEL` or `halo resume`, `--reuse` took the old steps for this release's.

**Cause.** It compared only the stored plug-in, which had been replaced.

**Fix.** The release that began the run is part of its identity.

**Test.** `tests/cases/archives/reuse_takes_old_results.py`, and `tests/system/test_upgraded_steps.py`.

**Cost.** None.
