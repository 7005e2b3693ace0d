# A job deleted the only sound archive, and was then refused

Found by an independent test of the operator's tools.

**How it showed.** A killed job had left two periodic archives, and the later was damaged.

**Cause.** Tidying went by the steps in the names, before `latest` was read.

**Fix.** `latest` is read back first. A job that finds the run done reads it too. See [the job's policy](../job-policy.md).

**Test.** `test_a_killed_jobs_older_archive_stays_if_its_latest_is_damaged` in `test_job_archives.py`.

**Cost.** One more reading of `latest` after a killed job.
