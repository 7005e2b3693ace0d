# A save fails on disks that hold two

An independent test of the cluster found it. It is open, and 0.2.0 has it too. Three equal disks had room for 2.15 saves. With no fault, the second or third save failed for lack of room, and the run rolled back.

**Cause.** Each node picks the places of its copies alone, and a part of under 64 MiB is one shard. The balancer had made parts of 37, 17 and 6 MiB, and each disk had 45 MiB left. Two copies of those fit in no order.

**An attempt that failed.** The coordinator names the places by room [after a save has failed](n5-first-save-and-room.md). We had it do so whenever less than two saves' room was left. The case still failed in both tries, for the reason above, so that was taken out.
A fix must cut the parts finer on tight disks, and send the first copies round the nodes too.

**Test.** [The case](../../tests/cases/cluster/save_fails_on_disks_that_hold_two.py). It depends on how uneven the parts happen to be.
