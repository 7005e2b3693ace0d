# Recorded rows kept going to a nearly full disk

An independent test of the core found it in 0.2.0.

**How it showed.** One small disk of four rolled a recording run back about every 90 s.

**The cause.** A segment went to its node's disk alone if its first megabytes fitted.

**The fix.** Its length is unknown, so it goes straight to two machines if this disk has less than half the room of the median one. That is judged when an epoch begins, so it errs towards the safer route.

**Tests.** The case `rows_keep_going_to_nearly_full_disk`.

**What it cost.** Such a node's steps may wait for the network.
