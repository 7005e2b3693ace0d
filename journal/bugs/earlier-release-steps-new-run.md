# 0.2.0 stepped a run of 0.3.0

**Found by** an independent test of upgrades.

**How it showed.** `--reuse` then reported its result as this release's.

**Cause.** The stamp's format had not risen.

**Fix.** It is 2, in all that this release makes or goes on with. Format 1 needs no conversion.

**Test.** `tests/cases/archives/earlier_release_steps_new_run.py`.

**Cost.** 0.2.0 cannot read such a folder either.
