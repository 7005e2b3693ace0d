# A slow disk held up every save of a large run

An independent test of large runs found it in 0.2.0.

**How it showed.** With one disk of six at 1 MB/s, 200 steps and their save took 37 to 40 s in place of 8.

**The cause.** Only the small metadata file was timed, when the disk was idle.

**The fix.** The writes of shards are timed too, and judged in the same way.

**Tests.** `streamed_save_test.cpp`. The case `slow_disk_holds_up_large_run`.

**What it cost.** A disk that is avoided gets no writes to time, so it is tried again after three minutes and a term, and may hold up that save.
