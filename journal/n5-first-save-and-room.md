# N5: A first save did not wait for the room that was being made for it

**How it showed.** On disks that were nearly full, a short run rolled back once or twice before its first save fitted. The independent review of the fault tests found it.

**The cause.** Earlier runs give up their previous saves once an epoch has forecast the size of its own. By then that save could be planned, and nothing waited for the deletions.

**The fix.** If an earlier run has such a save, an epoch plans none of its own until the room has been judged, and what was given up is gone from the inventories, for 10 s at most. It steps meanwhile.

**The test.** `PreviousSave.AndTheFirstSaveWaitsUntilItIsGone`. Without the fix it fails from 4,400 agents up, and with it it passes up to 4,900. As an expected failure it had 5,000, but that save does not fit even after the deletion:
one disk has 892 kB, and is due two pieces of 915 kB in all. That size now has a test of its own.

**What remains.** A reviewer of the tests found that this save takes four tries, though the cluster has room for it. The full disk accounts for the first. The second and third fail on other disks,
probably since the pieces of the failed tries are still there, and the fourth succeeds after a wait. `AFirstSaveThatDoesNotFitOneDiskCostsOneTry` is expected to fail. No fix has been tried.

**What it cost.** A run's first save can be later by a round of messages, or by the time of the deletions. A save of the very first state, as with `--keep 0`, is planned before any forecast, and can still cost a try.
