# A killed migration failed the next resume

**Found by** an independent test of upgrades.

**How it showed.** The nodes were given the plug-in of 0.2.0, once.

**Cause.** One metadata file had the new model, and the keepers the old. The folder had a stamp, so nothing finished the migration.

**Fix.** A model of this release under an earlier stamp makes `resume` finish it.

**Test.** `tests/cases/archives/killed_migration_fails_next_resume.py`.

**Cost.** None.
