# The user's SQUEUE_ variables hid the time limit

Found by an independent test of the batch jobs.

**How it showed.** With `SQUEUE_PARTITION` set, the job was killed with no archive and no warning.

**Cause.** squeue applied the filter, and an empty answer meant no limit.

**Fix.** Those variables are removed, and only `UNLIMITED` means no limit.

**Test.** `test_a_job_learns_its_time_limit_in_spite_of_squeue` in `test_job_archives.py`.

**Cost.** None.
