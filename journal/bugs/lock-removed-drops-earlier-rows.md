# A job that lost its folder archived without the earlier rows

Found by an independent test of the batch jobs.

**How it showed.** Its archives in `job-ID-0/run-N` silently lacked the first job's rows.

**Cause.** The new folder had no `latest` to take them from.

**Fix.** As for [a rescue](rescue-drops-earlier-rows.md). See [the job's policy](../job-policy.md).

**Test.** `test_a_job_that_loses_its_folder_keeps_the_rows_of_earlier_jobs` in `test_job_archives.py`.

**Cost.** None.
