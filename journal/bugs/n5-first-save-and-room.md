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
