# The first job after an upgrade could not fall back on its archive

**Found by** an independent test of the batch jobs.

**How it showed.** The nodes lost their files before that job's first archive. It ended with 1, and asked for the model that it had been given.

**Cause.** A fallback built the model again from the archive alone, which lacks the sources (0.1.0) or a linked library.

**Fix.** From an archive of an earlier release, the job repeats its first submission.

**Test.** `tests/cases/jobs/upgraded_chain_cannot_fall_back.py`.

**Cost.** None.
