# One table of the nodes' states

## The problem

"Drained" lived in eight places: the file `drained`, the file `folder-id`, three lists in the record (open, ended and retired drains), two in the keepers'
anchor (addresses and folders), and the launcher's memory of whom it *retained*. Each had been added for one bug, and each left a remainder.

| | How it showed | Cause |
| --- | --- | --- |
| H34 | A drain that waited for memory ended after almost any fault, and the run then stood | Only the coordinator's process knew that the node had not been let go |
| L3 | A disk that went back and was renamed got copies. A node with no sound id got a seat, and so did any unmarked one while the keepers' record was stale | An id was retired under one name only. The keepers knew only their own record |
| F2 | With overlapping drains, steps were announced with 2 copies while `status` said 0 | A draining node took copies until its region was empty, which takes hundreds of steps. The epoch counted them, and `status` did not |
| G1 | `cluster recover` hung at "etcd is starting" if all survivors were drained | They were made witnesses, but no leaving node could run etcd |

## The design

`NodeTable` (`cluster/node_table.hpp`) has a row for each folder that is `DRAINING` or `RETIRED`. States only rise, so a merge takes the higher.
`Drains` (`coordinator/drains.hpp`) commits `DRAINING` before the node is told, and `RETIRED` before the command returns. Everything else reads the roster.

**Memory.** Nothing is remembered about a drain but its row. At each launch the draining nodes step too if the state is larger than the others can comfortably hold, by the
last epoch's measurement or else the last save's. If neither is known, or a launch without them runs out of memory, they step too. The running epoch's balancer
then empties them, as it would have without the fault. They go through the same choice of nodes as any other, so a faulty one is found and left out.

**Copies.** Each plan of a save names the nodes that are being emptied, and no copy goes there. A save that was planned before the drain is copied to staying machines before it is
announced. `status` counts a node's older copies until it is retired: the node is not let go until they have been moved.

**Seats.** The anchor carries the table's keys. A node that hears no coordinator for 15 s already asked the witnesses who leads. It now sends its key too, and they answer from their
entries. That one question replaces the steward's dismissal, and also works while the keepers' record is stale.

**Measured.** Six real nodes step `cortex` with a save every 100 steps, while one is drained and replaced about every 4 s, for 40 s. `status` is asked every 1.5 s. One run each, on a busy machine:

| | Steps announced with 2 copies | `status` said 2, 1, 0 copies | A drain took |
| --- | --- | --- | --- |
| ae355da | 55 | 8, 16, 2 times | 7 to 11 s |
| The table | 55 | 25, 0, 0 times | 3 to 18 s |

The run with the table drained its coordinator three times, and each successor waits for nodes to stop arriving. The times are too few to compare.

## Options that lost

| | |
| --- | --- |
| The cluster issues every id, in sequence | Ranges of ids are compact only while nodes leave in order; with nodes that are lost in between they need a bound too. And seats are given before there is a coordinator, and a cluster has no record before its first run. A folder would have data and no id until a write through the disk's queue, which [has held up entries before](bugs/l3-copies-that-are-not-there.md#an-id-for-each-folder). So an empty folder draws its id, and the cluster issues one only for a lost or shared id |
| A row for every active node | 2,000 rows, a commit for each join, and no way to tell a lost node's row from one that may return |
| No file `drained`, and a command that puts a node back | A state could then fall, which needs versions for each row. The documented way back would break, and a drain before the first run would have to found the cluster. The file stays as the operator's handle, and as all that is left of a drain whose row has made way |
| The table in the entry's head, as the list was | Heads travel in each node's heartbeat at each save: 4,096 rows from 2,000 nodes are 190 MB. The head now has only the table's version vector |
| Draining nodes always step in the next epoch | One rule fewer, but each fault would cost such a drain a restore and a glide, where today it ends it |
| They step only after a launch without them has failed | A first state can fit where the state of a later step does not |
| `status` counts no copy on a draining node | It reports the fewest copies of any kept piece, so it would still say 0 after each announcement, until all older steps had been moved |
| Of two folders with one id, the first keeps it | After that one is drained, every further machine from the image would come up drained. So neither keeps it |

## What it costs

- One more commit for each drain. A row takes about 17 bytes in the compressed record, and 16 in the anchor. The table keeps 4,096: under 80 kB (`NodeTable.KeepsOnlyItsLatestRowsUnderLongChurn`).
- A draining node sends both copies of its pieces over the network.
- A copy of a drained folder is drained on any machine. It is the same, byte for byte, as a disk that has gone back and been renamed, so one of the two had to give; this way nothing is lost.

## What went wrong on the way

- **A first state that does not fit.** An earlier attempt had found that the run "began again without one of its nodes, and waited for ever". The cause was not the drain. The launcher took back
  nodes that were set aside only *once* in a run's life, and had used that turn while the lost machine was away. The flag is gone: the choice of nodes already bounds this for each set of members.
- **Old connections.** With no copy on the draining node, a save needed a returned machine at once, and the first call on a connection to that machine's earlier life failed it. The draining node
  had been hiding this as a fallback. Nodes now close their bulk connection to a newcomer.
- **G1 had a second half.** Once the drained witnesses ran etcd, `status` still hung: a node that the keepers had released never counts as holding an entry. A node that is given a seat now takes its release back.
- **And a third.** If `recover` left one witness, any drained node that was still running made `status` and `export` wait for a second entry: it was a second machine, so the last survivor's exception did not
  apply, but its entry did not count. Three overlapping drains on five machines and one loss showed it. Both rules now leave released nodes out (`DrainedSurvivors.DoNotKeepTheOneThatStaysFromAnswering`).
- **A restarted draining node** was expected to get its region back. It does so only if the run cannot step without it. Taking it back whenever the others are uncomfortably full was not built:
  the launcher and the balancer measure memory differently, so the node could join and leave for ever.
- The releases' list has only hashes of an id and a name, from which no id can be had offline. They become rows as they are, and a node is looked up by that hash too.

## A folder that never took its id

The first table gave this case up, and eased its test. [A review](fault-test-review.md#a-review-of-the-changes-after-ae355da) put it back: a node that starts on a full disk is drained, the disk is
cleared, and at its next start the folder draws an id and gets copies, although the operator was told that it may be wiped.

The disk cannot remember the drain, so the table must. Such a node says that its folder is *blank*, and its drain adds a row for the name. That row holds for any folder under the name, until a later row has the name.
The first folder there that has an id gets one, so the name is free again and no state has to fall. The cost is that a new disk under that name begins drained, once, as in ae355da.
A row by name for *every* drain would be simpler, but then no drained machine could be wiped and used again.
