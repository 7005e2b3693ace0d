# A job deleted another run's only archive

Found by an independent test of the operator's tools.

**How it showed.** After `latest` was linked back to a first run, a killed second run's periodic archive was deleted.

**Cause.** Tidying compared only steps.

**Fix.** `is_superseded` is the one rule for deleting an archive, and requires the same run. See [the job's policy](../job-policy.md).

**Test.** `test_a_periodic_archive_of_another_run_stays` in `test_job_archives.py`.

**Cost.** None.
