# Damage to an import changed a run's random numbers

**Found by** an independent test of archives and upgrades.

**How it showed.** A run of 1c83617 whose first state was damaged went on with a salt that it did not need.

**Cause.** "Cannot be read" counted as "has another run's ids".

**Fix.** The question stays open, and is asked again each time that the run is opened. Until it is answered the run can be read and migrated, but does not go on.

**Test.** `tests/cases/jobs/unreadable_import_gives_a_salt.py`, and `tests/system/test_upgraded_steps.py`.

**Cost.** If the files are lost for good, the user goes on from an archive.
