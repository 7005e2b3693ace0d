# A run submitted while a job ended was deleted

Found by an independent test of the batch jobs.

**How it showed.** `submit --watch` said `done`, the job ended with 0, and the run had no archive.

**Cause.** The job took one status before its last archives, and never looked again.

**Fix.** Clients refuse work once the job is ending, the job looks again after its last archive, and the nodes end before their holdings are compared. See [the job's policy](../job-policy.md).

**Test.** `test_clients_of_a_jobs_cluster_lose_no_result` in `test_job_archives.py`.

**Cost.** None.
