# A waiting job missed the steps that a killed one's tasks handed in

**Found by** an independent test of the batch jobs.

**How it showed.** A job that waited for the folder, on other machines, went back to the periodic archive and announced confirmed steps again.

**Cause.** It read `left/` as soon as the folder was free. The tasks begin to fill that only then.

**Fix.** Each task holds a lock until it has handed in. The next job waits for those locks, as long as the copies grow.

**Test.** `tests/cases/jobs/waiting_job_misses_handed_in_steps.py`.

**Cost.** A lock for each machine. A task that hangs, or whose lost machine's lock the file server keeps, delays the next job by 30 s.
