# Plans down, reports up

*The figures were recorded in 0ce724e, bd0d679 and b59b213, and none is of later code.*

**The problem.** There is no barrier in a step. Yet all nodes must save the same step and change layout at
the same step, the ledger must be checked at every step, and nothing may pass through one node per node per
step. Steps take from 0.2 ms to seconds.

**The design.** A node may step as far as its plans allow. What is to happen at a step is in the first plan
that reaches it, so no node can have passed it: agreeing on a step needs no round trip. Reports are added up
in a tree of fan-out 32, and the coordinator keeps the plans a *lead* ahead of the last step that all have
reported. A node sends its reports every 40 ms, or sooner once it is half-way through its plan. (Later: 5 ms for
each node, from 40 to 160, with a lead of five such periods; see [waiting.md](waiting.md#fewer-messages).)

The same tree carries the model and the layout at the start of an epoch, and surveys and manifests on the
way up. Plans and reports are numbered, so a message that a broken connection has lost ends the epoch.

## How long a lead

`experiments/lead/run.sh` runs the real code in the simulator, where each job of a step takes a random time
and a message 0.1-1 ms. Times are simulated, from the submission to the end. Messages are those to and from
the coordinator's node, heartbeats included.

| Lead, in steps | 216 nodes, jobs of 20-60 ms: ms a step | messages a step | 8 nodes, jobs of 20-60 us: ms a step | messages a step |
| --- | --- | --- | --- | --- |
| 1 (a barrier) | 175.2 | 152 | 2.68 | 16.1 |
| 2 | 140.1 | 137 | 1.36 | 16.1 |
| 4 | 140.9 | 139 | 1.03 | 12.3 |
| 8 | 140.9 | 136 | 1.03 | 6.6 |
| 1,000 | 140.3 | 105 | 1.04 | 0.5 |
| As chosen | 140.7 | 108 | 1.03 | 0.6 |

A barrier costs 25% with slow steps, and a factor of 2.6 with quick ones. I expected a large cluster to need
a lead as long as its diameter; with this noise two steps were enough. What a longer lead buys is fewer
messages. What it costs is that a stop, a new layout or a lack of memory is acted on later.

The lead is 0.2 s of work, at least 3 + log2(nodes) steps, and at most 256. Time spent waiting counts for
little in that sum, or a short lead would make steps look slow and so keep itself short. While a node's
memory is filling up, the lead shrinks to a quarter of the steps that are left until it is full.

## At scale

In the simulator, a schedule of 1,000 nodes (seed 1000000001) took 21 s of processor time and 0.8 GB, and one
of 2,000 (seed 2000000003) about 83 s and 2.8 GB. The two drew different faults, so they do not compare
exactly, but much of the difference must be that every node holds the list of nodes and the layout. Those two,
and the manifest that an epoch starts from, are all that grows with the cluster in an ordinary node. In the profile of the larger one, no function of the
coordinator had more than 1.5%.
