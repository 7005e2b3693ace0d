# A job gave up for the failures of a run that it had replaced

Found by an independent test of the batch jobs.

**How it showed.** It ended "since it cannot write any archive" before the new run had saved.

**Cause.** The timer of the first failure outlived its run.

**Fix.** Failures belong to a task, and are forgotten in the first round that does not want it. See [the job's policy](../job-policy.md).

**Test.** `HoldsNoFailureOfALostRunAgainstTheNext` in `tests/unit/job/policy_test.cpp`.

**Cost.** None.
