# Runs were forgotten before their job had archived them

Found by an independent test of the batch jobs.

**How it showed.** Five of six runs that were submitted with `--forget-earlier` had no archive.

**Cause.** Nothing held a run between its end and the job's next look.

**Fix.** `--forget-earlier` and `halo forget` wait until the job lists the run as settled. See [the job's policy](../job-policy.md).

**Test.** `test_clients_of_a_jobs_cluster_lose_no_result` in `test_job_archives.py`.

**Cost.** Those commands wait up to 2 s and one archive. A client with a copy of the cluster's file does not.
