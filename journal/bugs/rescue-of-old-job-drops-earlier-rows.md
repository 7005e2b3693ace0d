# The rescue of a job of 0.2.0 dropped the earlier jobs' rows

Found by an independent test of the mended batch jobs.

**How it showed.** `halo job-rescue` exited with 0 without them.

**Cause.** That release noted neither the continued archive nor the first recorded step.

**Fix.** The rows are taken to begin with the chain, and are sought beside the job's folder, which also serves a folder that has been moved.

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
