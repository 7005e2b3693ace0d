# The steps of a killed job of 0.2.0 were not fetched

**Found by** an independent test of upgrades and jobs.

**How it showed.** They were computed again, and announced with other digests.

**Cause.** The next job wanted a note of the scratch folder that 0.2.0 did not write, and the same plug-in, which is built again for each release.

**Fix.** It takes the folder from RESCUE.txt. A run with another plug-in counts if it has made `latest`, or began with that state.

**Test.** `tests/cases/jobs/steps_of_a_killed_old_job_are_not_fetched.py`.

**Cost.** One brief `srun` for each killed job of another run in the same folder.
