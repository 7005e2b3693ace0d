# A killed job's data stayed on scratch

**Found by** reading the manual, which admitted it.

**How it showed.** It stayed for good, with its RESCUE.txt, even after the next job had archived all of it.

**Cause.** Only a job's own end deleted data.

**Fix.** A later job, as it begins and as it ends, reads `latest` and the archive of each kept step that the earlier job's disks list. Each machine then deletes its folder, unless it has a shard beyond `latest`, or of a kept step that was not listed: an absent disk may know that step as saved.

**Test.** `tests/cases/jobs/killed_jobs_data_stays_on_scratch.py`.

**Cost.** Two brief `srun`s, and a reading of those archives. Machines that the chain never gets again keep their data.

**A mistake in the first fix,** which an independent test found: a job in a copy of the folder deleted the original's data. Only a job's folder that is where it ran is now cleared, so a chain that was moved leaves that data. See `job_in_a_copy_deletes_the_originals_steps.py`.
