# A node that was stopped for seconds at a time was never left out

An independent test of the cluster found it: stopped for 2 s in every 2.3 s, one node of four cut the run's speed to a seventh, for good.

**Cause.** A speed test takes 50 ms, and begins when the node is awake, so long stops are never in it. They need not show in the node's time for a step either, since they may fall while it waits.

**Fix.** Each node notes how late its own timer is, and reports the share of time that it has lost. That share makes it a suspect, and multiplies its time in the test, as it does the controls'.
The lesser of two periods of 6 s counts, so one pause convicts nobody. A longer test would have cost every suspect seconds of work, and late heartbeats may be the network's fault.

**Tests.** `cluster/stopped_node_is_never_left_out` (left out after 19 s) and `StoppedNode`. **Cost.** Four timers a second on each node.
