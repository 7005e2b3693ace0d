# Copies are counted by what fails together

## The problem

Under 146 single faults on clusters of plain disks, release 0.2.0 gave no wrong bit. Then an independent test gave one node a tmpfs, and `saved` claimed two durable machines
for a shard that was on one disk. Nine cases followed, four of which lost a confirmed step. Safety was a count of machine names, and the medium only ranked the places for a copy.

## The design

`CopyCounter` gives two counts. *Machines* says whether a file outlives the loss of a machine, and a save fails without them, as before. *Durable places* says what outlives a
power cut: each machine's disk is one, all shared storage is one, and memory is none.

| Who asks | What it does |
| --- | --- |
| A save or an import | Goes on adding copies while one would add a durable place (`fills_lack`). Such a copy is tried once, and its failure fails nothing |
| The reconciler | Treats a missing durable place as a missing copy, if the members have one |
| A drain | Waits while the node is a durable place that a file needs |
| The announcer | Tells the least of the state, its manifest, its new rows, the model and the history. Keeps each older save that is safer (`safer_steps`) |
| Merges of rows and of history | Leave the older file in place if it is safer |
| Whatever confirms | Waits for `Redundancy::disks`: see below |
| Whatever replaces a save, rows or history | Keeps the old files as spares until the new are as safe |
| `verify` | Calls it a problem if the cluster has a durable place that a file lacks |

A job's own folder is one file system whatever `statfs` says on each machine, so the job tells its nodes so (`--shared-data`).

## Memory confirms nothing unasked

At first a step that fell to memory was confirmed with a true event, `durable` false. But a script that waits for `saved` or `done` reads no such field, and the brief counts a step as saved only when it is durable.
So a confirmation now takes `--copies` machines whose copy is not in memory, or is on a node with `--allow-memory`. It first took [only as many disks as the members had](bugs/one-disk-confirms-steps.md).

A step that lacks them waits at the coordinator, while the reconciler copies it from memory. Failing the save would have used the existing wait for room, but costs a rollback every 100 s.

An independent test broke the first version twice. It counted every member's disk for later steps too, so a joiner with a full disk stalled a run that was saving. And it took a log segment on too few disks for a fault,
so a needed disk whose node was set aside rolled the run back for ever. That blob is now stored again, on any member, until it has its disks.

## Options that lost

| Option | Why not |
| --- | --- |
| Confirm on as many disks as there are, so that a head node with a disk beside diskless workers goes on after an upgrade | That disk's loss and a power cut then take a confirmed step, and nobody was asked |
| Keep the safer save as the save before the last | That one goes when room is short, which is just when saves fall to memory. It also holds one step, and there can be one on two disks and a later one on one |
| Rank a disk that is a last resort above memory | Three full disks then take both copies of each try, and the run rolls back for ever. Memory goes first, and the disk is asked as well |

## Costs and limits

- A node in memory keeps its own copy beside two on disks, so its part of a save is sent twice.
- A cluster with one disk and allowed memory says 1 copy on 1 machine. While disks are full, up to `--copies` older steps stay.
- Saves and the reconciler [rank places with one class](bugs/two-placers-of-copies.md), and differ only in how they choose among equals.
- Outside a job's own folder, a machine that serves its disk to the others cannot see that, and needs `--shared-data`.
