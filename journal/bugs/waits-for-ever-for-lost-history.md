# A job waited for ever for a lost history

Found by an independent test of the batch jobs.

**How it showed.** It wrote no more archives, and ignored its signal and its patience.

**Cause.** Both threads opened the run with no deadline.

**Fix.** Opening gives up after 30 s in which the cluster is not at work, and counts as the nodes' fault. The thread that decides opens nothing. See [the job's policy](../job-policy.md).

**Test.** `FallsBackEvenAfterItsLastStep` and `EndsThoughEveryArchiveHangs` in `tests/unit/job/policy_test.cpp`.

**Cost.** None.
