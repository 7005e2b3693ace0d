# A disk that failed its reads rolled a large run back at every save

An independent test of large runs found it in 0.2.0.

**How it showed.** 430,000 agents gave 13 rollbacks in a row. 130,000 gave none.

**The cause.** A large save goes by the node's own disk, and only a failed write marked that. The unreadable files, which made it a last resort, went with the failed save.

**The fix.** `DiskHealth` remembers a failed read until a shard is read again, and a hang while it lasts. Saves then go round the disk, and the coordinator makes it a last resort.

**Tests.** `streamed_save_test.cpp`. The case `unreadable_disk_keeps_rolling_large_run_back`.

**What it cost.** None.
