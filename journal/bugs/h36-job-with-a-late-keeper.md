# H36: A Slurm job gives up beside a cluster that has just started

**How it showed.** The job failed if its second or third node started 60 to 75 s late, though it survived 30 s and 200 s. An independent tester of the operator's tools found it.

**The cause.** After `submit` had given up, the job went on only if `status` named a keeper that had yet to start.

**The fix.** After exit code 1 it always submits once more.

**The test.** `test_a_job_goes_on_if_its_cluster_starts_just_after_...` in `test_slurm_job.py`.

**What it cost.** A job whose cluster never works fails a minute later.
