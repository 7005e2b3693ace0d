# A slow squeue cost a job its last archive

Found by an independent test of the batch jobs.

**How it showed.** The job had its signal, waited a minute for squeue, and was killed.

**Cause.** `popen` blocked the one thread that heeds signals.

**Fix.** Every question to Slurm is an `Inquiry` with a deadline, and that for the time limit is only polled. Near the end the job waits 2 s for it.

**Test.** `test_a_job_learns_its_time_limit_in_spite_of_squeue` in `test_job_archives.py`.

**Cost.** None.
