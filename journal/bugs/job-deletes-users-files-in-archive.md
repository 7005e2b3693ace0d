# A job deleted a user's files with a periodic archive

Found by an independent test of the operator's tools.

**How it showed.** An export and a branch inside `latest` were gone.

**Cause.** The folder was deleted whatever it held.

**Fix.** An archive with any file that is not its own stays for good. See [the job's policy](../job-policy.md).

**Test.** `test_a_periodic_archive_stays_if_it_has_a_users_file` in `test_job_archives.py`.

**Cost.** That archive's room.
