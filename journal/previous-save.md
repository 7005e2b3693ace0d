# A save to fall back on

**The problem.** Only the last save was kept, so losing both copies of one piece sent a run back to step 0. That needs two machines
lost within one repair, or one lost and a damaged copy that nobody had read.

## Keeping the save before

The record has it in a field of its own, and not among the kept steps. So users see no step that may vanish, and nothing repairs it: after a
loss the network is needed for the last save, and the one before is soon replaced.

A disk then holds three saves at its fullest, where it held two. So it is kept only if two more would fit, by the free bytes that the nodes
report. Those can be a heartbeat old, and so one save too high, which is what the second is for. It is given up before an epoch begins if the next save may not fit,
but only while the last save is whole. My first thought was to give it up whenever a save failed. But a save also fails when its holders die,
which is just when it is needed.

A stopped or failed run keeps it, since it may be resumed. A run that is done does not: every finished run would take twice the room.
So a finished run whose last step is lost is still recomputed from a kept step or from the start.

## Elsewhere than the last

Placement was a function of the list of nodes, so two saves had the same pairs of holders, and would have been lost together. It is not enough
that each *piece* moves. All pieces of the older save are needed, so no *pair of machines* may hold a piece of both.

| Option | Why not |
| --- | --- |
| Partners 1 to 4 places on in the list for even saves, 5 to 8 for odd ones | Wrong as soon as the list changes, which is after every fault, and after a repair |
| Colour each pair of machines by a hash, and alternate colours | Stable, but uneven, and every save waits for the node that was dealt the most. Of four machines, one may have no partner of a colour |
| **The plan lists the pairs that really hold the last save, and second copies avoid them** | Two numbers for each pair in one plan for each save: some 30 KB for 2,000 nodes, by arithmetic |

A node that sends to *n* others also takes from *n*, so two saves need 4*n* partners. Below 16 machines a node's four pieces therefore go to fewer than four others: to two of eight,
and to one below that. A lost node's part is then read from fewer holders ([placement-of-copies.md](placement-of-copies.md) has what that costs; it was not measured again). Three machines have only
three pairs, and cannot lose two anyway. With three copies or more, only the second copy avoids the pairs, and there may be none left.

`Placement.NoTwoMachinesHoldAPieceOfTwoSavesInARow` checks 4 to 20 machines, racks and shared machines, and that every node still takes as many pieces as it gives.
`PreviousSave.AnyTwoMachinesCanBeLostAtTheCostOfOneSave` cuts off each of the ten pairs of five machines: five cost nothing, and five cost one save.

The run still waits 30 s for absent holders before it falls back. With a save to fall back on, a shorter wait would often be cheaper; that is not done.

## Scrubbing

| Option | Why not |
| --- | --- |
| The coordinator has `verify` run now and then | A request for each copy through one node, at the disk's full speed |
| **Each node reads its own files, at 4 MB/s** | |

It needs no protocol: a damaged copy leaves the inventory, and the usual repair follows. A pass takes the files that were there at the
beginning of the pass before, so short-lived saves are never read. At that pace 8 GB take 33 minutes. Two idle nodes that held a save of 1.7 million `spheres` read 157 and 159 MB
in 40 s, and used 0.29 and 0.24 s of processor time, against 0.12 and 0.07 s at 02fc94b: 0.4% of a core.

Reading everything makes a passing error of the disk dangerous: it would strike off every copy, on all nodes of a machine at once. So copies that were struck
off are read again too, and count again if they are sound.

At first a file that was still in the page cache was checked there, only `EIO` counted as an error, and a restart forgot all damage: see [counted-copies.md](counted-copies.md).

## The nearest copy

A reader already preferred its own disk. Now it prefers its machine and then its rack, before it looks at who is least busy, and so does a node that makes a new copy. No gain was
measured: the test machines have no racks.
