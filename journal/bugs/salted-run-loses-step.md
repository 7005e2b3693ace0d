# A late salt changed the past

**Found by** an independent test of archives and upgrades.

**How it showed.** A run that 1c83617 began with `--from` lost a kept step, and `halo resume` could not recompute it.

**Cause.** The salt that the migration gave it applied to every step, also to those that had been computed without.

**Fix.** The definition has `first_salted_step`. See [who-made-a-step](../who-made-a-step.md).

**Test.** `tests/cases/archives/salted_run_loses_step.py`, and `tests/system/test_upgraded_steps.py`.

**Cost.** One comparison for each block and step. A run that 0.2.0 has already salted has no record of the step, and stays as it is.
