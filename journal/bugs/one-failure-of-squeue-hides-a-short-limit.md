# One failure of squeue hid a short time limit

Found by an independent test of the batch jobs.

**How it showed.** The job was killed with step 65400 told and `latest` at 900.

**Cause.** A failure counted as an answer for five minutes.

**Fix.** A failure is told, and the question is repeated after 2 s, and then more slowly. A job with `--hosts` inside a Slurm job now asks too.

**Test.** `test_a_job_learns_its_time_limit_in_spite_of_squeue` in `test_job_archives.py`.

**Cost.** None.
