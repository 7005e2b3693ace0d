# A fallback dropped the past observables

**Found by** reading the manual, which admitted it.

**How it showed.** With 2,000 observables, the series began at step 4,601, with a warning and exit code 0.

**Cause.** A fallback always acted as if `--without-past` had been given, since nobody could be asked.

**Fix.** It takes the user's option, as the next job does.

**Test.** `tests/cases/jobs/fallback_drops_past_observables.py`.

**Cost.** Such a job ends with code 1 at its archive, until it is given the option.
