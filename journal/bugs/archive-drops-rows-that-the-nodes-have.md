# Later archives lacked rows that the nodes had

Found by an independent test of the batch jobs.

**How it showed.** A file went missing from a periodic archive. All later ones lacked it, and the nodes' copies were deleted.

**Cause.** A comparison took the run's first segment for one that nobody has.

**Fix.** The run's own steps come from the nodes unless an archive has them sound. See [the job's policy](../job-policy.md).

**Test.** `test_an_archive_that_is_harmed_during_the_job_is_made_again` in `test_job_archives.py`.

**Cost.** None.
