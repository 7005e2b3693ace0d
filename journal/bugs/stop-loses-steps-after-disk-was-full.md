# A stop lost all steps long after a disk had been full

An independent test of the cluster found it in 0.2.0.

**How it showed.** A disk was full for 3 s at step 110 of a run that recorded. At step 260 `halo stop` saved nothing.

**The cause.** The recorder dropped its rows, and told nobody before the next save.

**The fix.** It ends the epoch at once. And [a stop outlasts a failed save](stop-drops-unannounced-checkpoint.md).

**Tests.** `kept_work_test.cpp`. The case `stop_loses_steps_after_disk_was_full`.

**What it cost.** None: the rollback comes sooner.
