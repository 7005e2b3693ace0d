# A rescued archive lacked the rows of earlier jobs

Found by an independent test of the batch jobs.

**How it showed.** It had 879 of 1284 rows, and all commands exited with 0.

**Cause.** Earlier rows came through an argument that only the job passed.

**Fix.** The run's definition names the archive that it continues. A reader of a job's rows that begin later than the chain fails unless it gives `--first-step`. See [the job's policy](../job-policy.md).

**Test.** `test_a_rescue_fetches_the_kept_steps_and_the_rows_of_earlier_jobs` in `test_job_archives.py`.

**Cost.** Two more fields in `JobOrigin`.
