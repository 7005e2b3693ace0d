# A job failed once its source cluster was gone

**Found by** an independent test of the batch jobs.

**How it showed.** Every later job of the chain failed after 60 s.

**Cause.** The origin was opened whenever its path existed, and a cluster's file outlives the cluster.

**Fix.** An origin that cannot be opened counts as gone, and is compared by its name and by what the first job noted.

**Test.** `tests/cases/jobs/same_job_fails_once_its_source_cluster_is_gone.py`.

**Cost.** Such a job first waits 10 s.
