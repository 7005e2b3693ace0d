# A kept first step was not fetched

**Found by** an independent test of the batch jobs.

**How it showed.** A first job with `--keep 0` had a full folder. The next fetched the other steps, and ended with 0 and no `step-0`.

**Cause.** The run's first step counted as archived, also with no `latest`.

**Fix.** With no `latest`, that step is fetched too.

**Test.** `tests/cases/jobs/fetched_job_lacks_its_first_kept_step.py`.

**Cost.** None.
