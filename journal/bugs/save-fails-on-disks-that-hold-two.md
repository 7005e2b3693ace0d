# A save failed on disks that hold two

An independent test of the cluster found it, and 0.2.0 and 0.3.0 have it. Three equal disks had room for 2.15 saves. With no fault, the second or third save failed for lack of room, and the run rolled back.

**Cause.** Each node picked the places of its copies alone, and a part of under 64 MiB was one shard. The balancer had made parts of 37, 17 and 6 MiB, and each disk had 45 MiB left. Two copies of those fit in no order.
[Dropping a failed checkpoint](../dropped-checkpoints.md) does not help, since these steps are announced.

**An attempt that failed.** The coordinator names the places by room [after a save has failed](n5-first-save-and-room.md). We had it do so whenever less than two saves' room was left. The case still failed in both tries, for the reason above.

**Fix.** The coordinator names the places whenever the disks have room for under three saves, and one of them might not take two of the largest parts. It then cuts each part into up to six shards, and looks at the disks each second.
Six shards go round three disks evenly, so a part that has grown since the look does no harm. Copies stay in two racks while those have room.

**That was not enough.** One of two tries failed at the 14th save. A shard has whole chunks of up to 3.5 MiB, so each disk misses its share by about as much as the 4 MB that it had to spare. A disk lent its reserve to the last quarter of each *shard*,
which finer shards had made less, and a large one that had borrowed could shut out a small one. It now lends a quarter of what it has of the *save*, still 16 MiB at most. We inferred that cause from the shards' sizes in another try.

**Tests.** [The case](../../tests/cases/cluster/save_fails_on_disks_that_hold_two.py), and `PreviousSave.ASaveIsCutToFitDisksThatWholePartsWouldNot`.

**Cost.** On such disks a save goes straight to its replicas, which need not include its own node, so the saved step waits for the network.
