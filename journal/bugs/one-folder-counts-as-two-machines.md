# A job's one folder counted as two machines

An independent test of the batch jobs found it in 0.2.0.

**How it showed.** The first machine served the job's folder to the second. Steps were told as on two disks, and ten shards stayed after the job.

**The cause.** Each node asked only its own `statfs`.

**The fix.** The job's folder is shared on every machine, and the job deletes the data in it. See [what fails together](../what-fails-together.md).

**Tests.** The case `one_folder_counts_as_two_machines`.

**What it cost.** None.
