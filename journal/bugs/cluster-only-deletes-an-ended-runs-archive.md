# The archive of a run's result was deleted after a resume

Found by an independent test of the batch jobs.

**How it showed.** A run ended at step 20 and was resumed to 40. Only `step-40` was left.

**Cause.** A result lost its mark as periodic only when the job ended.

**Fix.** A step at which a run is seen at rest stays for good, and `halo resume` waits until it is archived. See [the job's policy](../job-policy.md).

**Test.** `test_clients_of_a_jobs_cluster_lose_no_result` in `test_job_archives.py`.

**Cost.** A resume may wait for an archive.
