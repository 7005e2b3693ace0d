# An archive that hung was never begun again

Found by the project's own review of its fault tests.

**How it showed.** `latest` stayed at the step before it, and the job never ended. The script of 0.1.0 had repeated such an archive, and its test had been eased.

**Cause.** The job waited for its archiving thread with no deadline.

**Fix.** An attempt that makes no progress is abandoned, and another begins in a new draft. See [the job's policy](../job-policy.md).

**Test.** `test_an_archive_that_hangs_for_good_is_begun_again` in `test_job_archives.py`, which asks what the test of 0.1.0 asked.

**Cost.** The hung thread stays until the job ends.
