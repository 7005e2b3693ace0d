# An unfinished save kept a killed job's data for good

**Found by** an independent test of the batch jobs.

**How it showed.** A job was killed while it saved a kept step. Later jobs on its machines archived that step, and never freed its scratch disks.

**Cause.** An absent disk might list that step as saved, so its shards had to stay. Nothing asked whether it had an archive by now.

**Fix.** The proof for deleting also takes in the next four steps that were to stay, as far as they have sound archives.

**Test.** `tests/cases/jobs/unfinished_save_keeps_killed_jobs_data.py`.

**Cost.** Up to four more archives are read after a killed job.
