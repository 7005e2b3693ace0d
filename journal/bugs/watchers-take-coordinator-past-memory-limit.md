# Watchers took the coordinator past its memory limit

An independent test of the core found it in 0.2.0.

**How it showed.** Three watchers of 750 MiB of history took a node with a limit of 384 MiB to 647 MiB or more.

**The cause.** Every log segment stayed in memory for 5 s.

**The fix.** They may take 24 MiB together, or one may take more. Those that no watcher is in the middle of make way.

**Tests.** The case `watchers_take_coordinator_past_memory_limit`.

**What it cost.** Watchers at different places of a long history take turns.
