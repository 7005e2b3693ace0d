# Machines without a disk of their own

**The problem.** Many sites give a machine only a shared file system, and `/tmp` in memory. One `--data` on GPFS for all nodes stalled with false messages. With a folder for each, "2 copies on 2 machines" were in one place, and `doctor` said ok.
On tmpfs steps were announced as saved, and a node with a limit of 900 MiB took 2,707. The shared file systems were stand-ins, by `LD_PRELOAD`, so nothing here is a measurement of one.

One table (`platform/real/file_systems.cpp`) says whether a path is on a disk, in memory or shared. A node reports that in its heartbeat, and it travels with each holder. There is no mode and no option, and a cluster may mix the three.

## Shared storage

**A folder for each node** is `DATA/nodes/NAME`. Taking the first unlocked folder would spare the need for a stable name, but a node that restarts could then find its own folder taken, and get another's part in keeping the record.
A folder that has a node's files is used as it is, so a cluster that was on NFS before goes on. A stopped cluster's `DATA` has the shape of a run's folder, and is read as one.

**How many copies.**

| | Traffic for each byte saved | When a machine is lost | A damaged file |
| --- | --- | --- | --- |
| One copy, which any node reads | 1 written | Nothing is lost, but holders, inventories, drains and deletion all need a second form | Costs the save, or an import |
| The second copy is a hard link | 1 written | As on disks | The same, while `status` counts two. Not every such file system links across folders |
| Two files in two folders (chosen) | 2 written, 1 read | As on disks | Is mended |

The third needs no new rule, and leaves slack. Its price is the traffic and the quota. Once one component decides where every copy should be, one copy on shared storage is a small change there, and worth measuring on a real one.
Events count all shared holders as one machine, and their free space is counted once.

**A lost machine's folder is still there.** Two lost machines would take a piece with them, and the step would be recomputed although its files lie in plain sight. So such a piece is salvaged like one whose copies are all damaged: the new holder,
when no node can give it, looks in the folders beside its own, copies the file, and reads all of it before it counts. Pieces never change once they have their name, so this needs no lock, and it does no harm if the owner is alive behind a partition.
Nothing is deleted in another node's folder, for the same reason: nobody can know that its owner is gone for good.

## Memory

**Refusing tmpfs** would refuse `halo run` in `/tmp` on many systems. **Another event in place of `saved`** would break every script that waits for one. So the event stays, with `durable` false, and the sentence says "Holding" and what would lose it.
Where some machines have a disk, copies prefer those, and the step is durable.

**The limit is split in half** between the process and its files. Giving the files whatever the process does not use at the moment would waste less, but the state grows, and after a loss each survivor takes on more: by then the files have the memory,
and cannot give it back without losing a save. Beyond its half the folder acts as a full disk, for which all the rules exist.

The guess was that half fits whatever the process's half can step, with saves of about half the state. That is wrong for `spheres`, which hardly compresses. On three nodes of 900 MiB:

| Agents | Before | Now |
| --- | --- | --- |
| 4,394,000 | A node took 2,707 MiB | Fails at once, and says what it needs. The peak is 280 MiB |
| 1,024,000 | Not measured | The state fits and one save does, at 305 MiB of files. The run then waits for room, and says why |
| 549,250 | Not measured | Done. The peak is 408 MiB, of which 297 are files |

So the split is safe and wastes about half of the limit there. A split by the size of the first save would do better, and `halo plan` does not know of any.

A first form subtracted the vault's reserve of 128 MiB from that half, which leaves a node of 250 MiB no room at all, as in `halo run --nodes 32` on a laptop. Now at least half of the files' share is for pieces.

**The tests.** `test_storage_kinds.py`.
