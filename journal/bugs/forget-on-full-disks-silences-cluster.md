# A commit on full disks silenced the cluster

Independent tests of large clusters and of the batch jobs found it.

**How it showed.** Other programs filled the disks. After a `forget`, or a job's own `stop`, no command was answered, and the reason given was "no answer from" nodes that ran.

**The cause.** A voter that cannot sync answers nothing. The coordinator refused some commits when the disks were full, but by figures that lag.

**The fix.** Each voter keeps a reserve file beside `keeper/state`. On a full disk it writes into that, and exchanges the two names. `forget` is let through where the voters have reserves. A voter that cannot write says so.

**What lost.** Deleting a ballast file gives its room to the program that is filling the disk. Answering reads beside an unsynced commit would last only until the next coordinator, which must commit first.

**Tests.** The cases `forget_on_full_disks_silences_cluster`, `forget_frees_no_full_disk` and `full_scratch_costs_the_last_archive`.

**What it cost.** 32 KiB and twice the metadata on each voter. File systems that never overwrite a block get no reserve. While the disk stays full to the last block, metadata that grows by a block still cannot be synced.
