# `diff` waited for a node that it did not need

An independent test left it as a lead. Beside one silent node of four, `halo diff` of two steps with 300 agents had not ended after 90 s. It usually takes under a second.

**Cause.** There were two. To see that both steps are intact, `diff` had every copy read, as `verify` does, and gave the silent node 40 s to return, for each step.
And it then passes over each step two or three times. Every pass began with no knowledge of the last, and so waited 8 s for that node again.

**Fix.** `diff` has one sound copy of each shard read. A client remembers whom it has waited for in vain, until it hears from them, and turns to them last. That serves every command that reads more than once.
No node is ruled out by it: one whose copy is needed is waited for as before.

**Passed over.** `verify` must tell of every copy, so it still gives a silent node its time to return.

**Test.** `SlowReplica.AClientWaitsOnlyOnce...` and the two after it, and [the case](../../tests/cases/cluster/diff_waits_for_node_that_it_does_not_need.py).
**Cost.** `diff` no longer comes upon a damaged copy beside a sound one that it has read. `verify` and the nodes' own reading do.
