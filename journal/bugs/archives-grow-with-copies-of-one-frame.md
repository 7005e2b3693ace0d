# Each periodic archive added a copy of the last frame

Found by an independent test of the batch jobs.

**How it showed.** After 13 archives `latest` took 56 MB in place of 8.

**Cause.** A segment also serves later steps that have no rows, and was copied again for those.

**Fix.** An archive follows the nodes' segments, and links one that has the same digest. See [the job's policy](../job-policy.md).

**Test.** `test_a_frame_is_stored_once_however_many_archives_follow_it` in `test_job_archives.py`.

**Cost.** None.
