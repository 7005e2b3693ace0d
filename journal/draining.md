# Draining witnesses, and replacing every machine

## The problem

`halo drain` moved a node's region and copies, and said that it might be shut down. The keepers were never asked. Shutting down two drained
nodes of four left no majority, and wiping five of eight lost the record. Once the file's keepers were gone, no new node or client could find
the cluster. `tests/system/test_draining.py` does each of these.

## Releasing a node

A leaving node says so in every status, so no steward gives it a new duty. The steward then:

1. drops it from the witnesses by the usual joint change, with a spare in its place. It waits while fewer than two would remain, or while one of
   those has missed a heartbeat: a change to {B, C} with C just dead would stop a cluster that {A, B, C} kept going;
2. adds a successor to its etcd member, marks the member as retiring, has etcd remove it, and only then stops it. Stopping it first, as for a
   lost member, costs the quorum when there are two, and so a generation and a rollback;
3. resigns, if it is that node itself, and tells the witnesses, who would otherwise wait 3 s.

The node asks to be released in the way that a coordinator secures an anchor, and is answered by a fresh quorum for a record that does not name it. The
coordinator calls it drained only after that.

| Who decides that a node is free | |
| --- | --- |
| The node, from its own copy of the record | It may hold a record that was never chosen. And a node that is no witness cannot know that it is not about to be made one |
| The coordinator, from the view that it has | A view may be old, and from a deposed steward |
| **The steward, with a quorum** | Any later steward wins after that quorum, so it starts from that record and hears only statuses that say "leaving" |

## Finding the cluster

Without multicast or a name service, someone must be told. Four things do so, each for a case that the others miss.

| Who | How |
| --- | --- |
| A client or node that is in touch | Learns the witnesses from every answer, and writes them into `keys/known.toml`. The client that drains is always such a one, so the operator's files stay good |
| A new node with old files | `--via`. Any running node refers it to the witnesses |
| A node that was away, or lost its data folder and cannot write its files | The record lists up to 4,096 nodes. While no keeper of the file is up, the steward calls on four a second that nobody has heard from |
| A node that has never run, with the first files | The cluster file lists all that `halo cluster init` was given, and the steward calls on those too |

We first took the third case for too rare to build. The simulation met it in 6 of about 1,300 schedules that replace every machine: a node need only
be off for a minute. Calling only former witnesses would have been less code, but misses every other node of a large cluster. The list costs
about 20 bytes a node in each write of the record.

A client spent up to 5 s on each address that had been shut down, one after another. Now, when a node of its list has not answered in 1.25 s, it probes
all of them and prefers those that answer. Trying the last known witnesses first would have been less code, but `--via` must come first, and the
witnesses may be the dead ones. Each time is of one run, on a machine with a load of 25 to 45:

| | One by one | With the probe |
| --- | --- | --- |
| Six silent addresses before a live one, in the simulator | 31 s | under 5 s |
| `test_draining.py`: two of four | 52 s | 21 s |
| five of eight | 117 s | 37 s |
| every machine in turn | 193 s | 76 s |

## What else was wrong

- A node whose disk hangs lists no copies, so it seemed to hold nothing that was needed.
- A step that was being recomputed could still put a copy on a node after its drain.
- With no run, the last machines could be drained. Two must now remain.
- `halo verify` tried a drained node's surplus copies, and failed if it had just been switched off.
- A spare was never taken from a host on which a dead or leaving peer had been, so a node could not be replaced by another on its machine.
