# A lone machine's steps in the job's folder were not fetched

**Found by** an independent test of the batch jobs.

**How it showed.** A job's only machine had its scratch folder in memory, and so its data in the job's folder. It was killed, and the next job, on another machine, computed those steps again.

**Cause.** For one machine that folder does not count as shared, so its node has a data folder of its own there. Only the common one was read.

**Fix.** A later job reads that folder too, and deletes it by the same rule as any other.

**Test.** `tests/cases/jobs/lone_machines_steps_in_the_folder_are_not_fetched.py`.

**Cost.** None.
