# Damaged rows were linked into every later archive

Found by an independent test of the batch jobs.

**How it showed.** One byte was changed, the job ended with 0, and the sound copies were deleted.

**Cause.** Only the files' presence was checked.

**Fix.** Rows are read before they are linked, and each archive is read back. See [the job's policy](../job-policy.md).

**Test.** `test_rows_that_rot_with_no_change_to_their_file_are_fetched_again` and the test before it, in `test_job_archives.py`.

**Cost.** The reading.
