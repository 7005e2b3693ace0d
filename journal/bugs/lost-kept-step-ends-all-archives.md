# One lost kept step ended all archives

Found by an independent test of the batch jobs.

**How it showed.** The run stepped on for minutes with no further archive, and no fallback.

**Cause.** Each round ended at its first failure, and only lost rows led to a fallback.

**Fix.** Each step has its own pause. Any step that the nodes cannot give for 30 s leads to a fallback. See [the job's policy](../job-policy.md).

**Test.** `tests/unit/job/schedules_test.cpp`.

**Cost.** None.
