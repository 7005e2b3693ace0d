# `--keep-every 0` was ignored

**Found by** an independent test of the batch jobs.

**How it showed.** The job kept what the one before had kept.

**Cause.** Zero stood for "not given".

**Fix.** The option is optional.

**Test.** `tests/cases/jobs/keep_every_0_is_ignored.py`.

**Cost.** None.
