# A later job could begin a recording

Found by an independent test of the batch jobs.

**How it showed.** The births of `latest` silently began in mid-run.

**Cause.** Recordings were compared only if the archive had one.

**Fix.** They are always compared.

**Test.** `test_a_later_job_cannot_begin_a_recording` in `test_job_archives.py`.

**Cost.** To record from a later step on, start a new folder with `--from`.
