# An old run and its archive went on differently

**Found by** an independent test of archives and upgrades.

**How it showed.** From one step they reached two digests.

**Cause.** The salt was a hash of the ids of all steps that were held, and an archive holds only one.

**Fix.** The salt is a hash of the last saved step's digest. One case remains. A run that imported plain rows needs no salt, but an archive of 0.1.0 does not tell what was imported, and gets one with a warning.

**Test.** `tests/cases/archives/old_run_and_its_archive_diverge.py`.

**Cost.** Such a run goes on with other random numbers than under 0.2.0.
