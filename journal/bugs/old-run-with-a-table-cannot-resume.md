# A run of 0.2.0 with a table could not be resumed

**Found by** an independent test of upgrades.

**How it showed.** Its own setting was refused.

**Cause.** The model that was built again was loaded without the stored tables.

**Fix.** It is given them.

**Test.** `tests/cases/archives/old_run_with_a_table_cannot_resume.py`.

**Cost.** None.
