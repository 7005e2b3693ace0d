# The commands of RESCUE.txt fetched only the last step

Found by an independent test of the batch jobs.

**How it showed.** They succeeded, and two kept steps stayed on the scratch disks.

**Cause.** The note advised one `halo archive`.

**Fix.** It advises `halo job-rescue`, which fetches every last and kept step that has no sound archive. See [the job's policy](../job-policy.md).

**Test.** `test_a_rescue_fetches_the_kept_steps_and_the_rows_of_earlier_jobs` in `test_job_archives.py`.

**Cost.** One more command.
