# A hung disk rolled a large run back twice

An independent test of large runs found it in 0.2.0.

**How it showed.** The second save went to the same disk, although the hang was known.

**The cause.** The route of a save did not ask about hangs.

**The fix.** As for [a disk that fails its reads](unreadable-disk-keeps-rolling-large-run-back.md).

**Tests.** `streamed_save_test.cpp`. The case `hung_disk_rolls_large_run_back_twice`.

**What it cost.** None.
