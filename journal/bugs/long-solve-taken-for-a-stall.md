# A long solve on slow links was taken for a stall

**How it showed.** With no fault, and frames that took up to a second, a simulated run of 37 nodes with a substance failed: "all nodes were waiting". It showed once substances were solved to rounding.

**The cause.** A heartbeat said whether its node was computing at that moment. A step of many short rounds is nearly all waiting, so after 30 s without a finished step the coordinator took it for a deadlock.

**The fix.** A node whose step has taken over 15 s also counts as busy if a frame has come since its last heartbeat. In a true deadlock none comes.

**The test.** Seed 5000308 of `seeds_that_failed.txt`, whose dragged pace is measured with no fault.

**What it cost.** One store for each frame.
