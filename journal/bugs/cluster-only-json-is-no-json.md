# `job --cluster-only --json` printed a sentence

Found by an independent test of the batch jobs.

**How it showed.** Standard output had a line that was no event.

**Cause.** It was printed past the `EventPrinter`.

**Fix.** It is the event `cluster`.

**Test.** `test_clients_of_a_jobs_cluster_lose_no_result` in `test_job_archives.py`.

**Cost.** None.
