# Ending job takes waiting resume

An independent test of the fixes for jobs found it. On `halo job --cluster-only`, a `halo resume` waits for its run's archive while the job begins to end; it is then accepted, and its run is stopped at once.

**Cause.** The command looked whether the job was ending only before it began to wait.

**Fix.** It looks each time that it asks.

**Test.** `jobs/ending_job_takes_waiting_resume`. **Cost.** None.
