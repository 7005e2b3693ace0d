# Nodes that are there, and do harm

**The problem.** [Failure detection](failure-detection.md) asked only whether a node answers. An independent test found four ways in
which a node that answers keeps a run from saving. Each has a test with real processes in `test_unreliable_nodes.py`.

## One that fails again and again

One node of five restarted every 10 s, with saves 15 s apart, and nothing was saved in 150 s. Each time it rejoined, got a region, and
took the steps since the last save with it.

Broken links already had a remedy: set a node aside for 30 s, 60 s and so on. It had the same hole, for a link that broke less often than
once a minute, since it forgave by the clock. Both now share one `Probation`, which forgives only when a step has been saved.
(Links that stay broken later got [a remedy of their own](broken-links.md).)

| Option | |
| --- | --- |
| Leave it out for a time after each failure | It returns when that is over, whether or not it has gone on failing, and costs another rollback |
| **It must stay a member for the term, without a break** | Once the term exceeds its lifetime it stays out at no cost. Two rollbacks in all for a restart every 10 s, and three for one every 30 s |
| Lengthen the term at every failure | A node that was needed all along, or a whole rack behind a bad switch, would be out for hours after the repair. So the term doubles only after it has been served |
| Keep the failures in the record | Not needed, once a restarted coordinator no longer takes its own key back. It revokes the lease, and lets the others stand first, so a steady node soon has the role and the memory |

A node that takes a new name at each start was [recognised later](bugs/a4-new-names.md), and so was [a coordinator that fails](bugs/h2-lasting-troubles.md).

## A link that drops only large packets

With packets of 9,000 bytes, and those over 1,500 dropped on their way to the coordinator, nothing was saved for 200 s. Every test of
life used small messages, and passed. We first mended the coordinator's heartbeats alone, and then met the same fault in two more layers:

| Layer | What stayed in office | Now |
| --- | --- | --- |
| Coordinator | It renewed its lease, and could not read the complaints against it | A node is taken on only after a pulse and a heartbeat padded to 10 kB, and is tested again every 2 s (every 40 s at 1,000 nodes). A coordinator that cannot read the complaints, or reach the keepers, resigns |
| etcd | Its leader's heartbeats are small. So eight coordinators in a row were elected and could commit nothing, for 90 s; another time the run stood for the test's five minutes | Every 5 s, the write by which a member shows its health is padded. The store is then founded anew without that node |
| Keepers | The steward won ballot after ballot, and could take no record (simulation, seed 317) | Ballots are padded, and so is one heartbeat in 2 s |

`halo status` had advised declaring the healthy nodes gone, because it repeated what the one bad node said. A client now believes such
a reason only when no node that it can reach is without one.

Not built: redialling with small segments (`TCP_MAXSEG`), which would keep the node at work. etcd's own connections would still stall.
If *every* link has the fault, the cluster waits.

## One that is too small

With `--balance off`, regions are equal boxes, so the smallest node decides what fits. `CrewChooser` leaves out the smallest nodes if that
gives more room: beforehand, when a saved step shows the size, and otherwise when one has run out of memory. The run fails only if no
choice of nodes has more room than the one that failed. Nodes on probation are taken back first.

## One that is paused

Pausing one node of eight could cost two rollbacks and 10 s of silence, and `recovery_s` could show 0.14 s for it. Three causes:

- **Two rollbacks.** We guessed at stale connections, and at an etcd leader that wakes and revokes leases. 72 pauses in clusters of eight
  showed neither. In 60 pauses under `halo run`, two did it: there etcd has one member, its node was the paused one, and the store was founded
  anew a second after the recovery. That ended the coordinator's office, and so the epoch. Now a coordinator that wins the role again, and finds
  the record as it left it, goes on with its epoch. So a new store costs no rollback, and nor does a lapsed lease.
- **The silence.** The client waited 5 s for the paused node, went round the others before they had a successor, and waited 5 s for it again.
  It now passes over a node that has just been silent.
- **The figure.** It ran from the last *progress*, which included the late commit of a save, or from the election. Now it runs from the last
  step, which a new coordinator learns from the heartbeats.

The same 60 pauses, of 5 to 18 s, on a busy machine:

| | Before | After |
| --- | --- | --- |
| Pauses that cost two rollbacks | 2 | 0 |
| The client's longest silence: median, worst | 5.9 s, 14.7 s | 5.0 s, 9.7 s |
| Silences over 8 s | 16 | 3 |

Those three paused the only etcd member together with its node, so a new store had to be founded before anything could be committed.

## Why the simulation had missed them

- **Every fault ended.** Liveness was checked only after all faults were over, but for a hung disk. A node that restarts for ever was not among
  the faults, and fourteen restarts would have been survived. Now two more encores must finish *while* a node restarts (every 0.5 to 12 s, or whenever it has a region), and while
  one drops large packets. Both also occur, for a while, among the other faults.
- **Its runs were too quick.** Ten steps fit between any two restarts. These encores slow the processors. (For a time they delayed frames
  instead, because five schedules of 300 failed and I took the test for wrong. [The engine was](slow-restores.md).)
- **A link was up or down.** Now it can have a longest message. etcd's Raft is still not simulated, so only real processes found its part.
- **It counted no rollbacks**, knew no memory limits, and runs no rule that misbehaves. Those have scenarios in `tests/unit/cluster`, or real processes.

With the padding taken out, 50 of the first 300 schedules fail. With probation taken out, none did while nodes restarted only by the clock, so the
node that fails whenever it has a region was added. Then 2 of 300 fail.

The new faults moved seed 464 onto a gap in the test: the model of the *earlier* run was lost, and the simulated user, whom the cluster rightly asked to
submit it again, did that only for the main run. The gap was really in the engine, since the refused client had
that very model: now [any submission supplies it](irreplaceable-files.md), and the simulated user is as before.
