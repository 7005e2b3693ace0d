# N5: A first save did not wait for the room that was being made for it

**How it showed.** On disks that were nearly full, a short run rolled back once or twice before its first save fitted. The independent review of the fault tests found it.

**The cause.** Earlier runs give up their previous saves once an epoch has forecast the size of its own. By then that save could be planned, and nothing waited for the deletions.

**The fix.** If an earlier run has such a save, an epoch plans none of its own until the room has been judged, and what was given up is gone from the inventories, for 10 s at most. It steps meanwhile.

**The test.** `PreviousSave.AndTheFirstSaveWaitsUntilItIsGone`. Without the fix it fails from 4,400 agents up, and with it it passes up to 4,900. As an expected failure it had 5,000, but that save does not fit even after the deletion:
one disk has 892 kB, and is due two pieces of 915 kB in all. That size now has a test of its own.

**What remains.** A reviewer of the tests found that this save takes four tries, though the cluster has room for it. The full disk accounts for the first. The second and third fail on other disks,
probably since the pieces of the failed tries are still there, and the fourth succeeds after a wait. That is [mended below](#the-rest).

**What it cost.** A run's first save can be later by a round of messages, or by the time of the deletions. A save of the very first state, as with `--keep 0`, is planned before any forecast, and can still cost a try.

## The rest

The guess was half of it. After a failed save the next epoch now waits, for 10 s at most, until the failed try's shards are gone. The other half is that each node chose its copies' places alone, and took room that only another could use.
So while the disks stay nearly full, the coordinator names every copy's place: the largest parts first, each to the disks with the most room (`place_by_room`). The forecast of a save's size was off by 0.55 to 7 times in these runs,
so the disks are loaded in proportion to their room.

**The test was wrong.** With 5,220 agents two copies are 3.75 MB, and the four disks have 3.63 MB above their reserves. That save had succeeded, at the fourth try, only because uploads that arrive together can overshoot into the reserve.
The three larger sizes had never been reached. The test now has 5,000 agents, on disks of eight uneven sizes that can take them. One of those costs three rollbacks without the two changes, and none more than one with them.

## Saves that barely fit

A review of the tests then found 5,280 to 5,490 agents to cost two rollbacks or more. A log of each disk's decisions showed four causes.

| Cause | Fix |
| --- | --- |
| A disk forgot writes that were under way, so shards that came together overshot by chance | It counts them. A shard's last quarter may use the reserve, up to 16 MiB, so what fitted by luck fits always |
| The shards fitted, and the manifest of a kilobyte was refused | Manifests and history may use a quarter of the reserve |
| The second try was placed while the first still took room in files that no node listed | It waits until every node has taken the order to delete them, and has reported since |
| Nodes passed over the places that they were given, by free room from the start of the epoch | With named places, only the disks themselves refuse |

**A wrong guess.** Subtracting every unfinished write counted some twice, since a disk may have made a write that it has not yet confirmed. That refused shards which fitted.

**The test** no longer skips. Of 37 sizes and spreads of room, from 4,800 to 5,700 agents, 29 cost one rollback at most, and 8 end the run for lack of room. Such an end still comes only after some minutes of tries, since a disk may be emptied.
