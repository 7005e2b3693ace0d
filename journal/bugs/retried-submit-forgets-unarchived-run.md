# Retried submit forgets unarchived run

An independent test of the batch jobs found it. On `halo job --cluster-only`, `halo submit --forget-earlier` is tried until the cluster is free; now and then it deletes the run that has just finished, which then never gets an archive.

**Cause.** The client checked the archives, and then acted. It passed over an active run, which could end in between. `forget` and `resume` had the same gap.

**Fix.** Each request carries what the job has archived, and the coordinator compares that with the runs in the turn in which it acts. The client's loop is gone.

**Test.** `jobs/retried_submit_forgets_unarchived_run`. **Cost.** Such a command learns of a new archive within a second, not a quarter.
