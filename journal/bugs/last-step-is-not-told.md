# A job did not tell of the step that it saved at its end

Found by an independent test of the batch jobs.

**How it showed.** Step 93 was archived with no `saved` event, so no job told its ledger rows.

**Cause.** The job left the watch before it stopped the run.

**Fix.** The watch lasts until the last saved step is told. See [the job's policy](../job-policy.md).

**Test.** `test_an_archive_that_hangs_for_good_is_begun_again` in `test_job_archives.py`.

**Cost.** None.
