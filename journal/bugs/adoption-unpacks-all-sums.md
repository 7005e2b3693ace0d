# An adoption took nodes past their memory limit

An independent test at the system's limits found it in 0.4.0. With 100 sums and 4,000 steps since the last save, an adoption took the coordinator to over 540 MiB under a limit of 400.

**Cause.** Each node unpacked all its kept reports at once, and the coordinator did so again. A sum takes 30 bytes packed, and 600 unpacked. The heir of a lost node held all its reports unpacked too, until its replay was confirmed.

**Fix.** Reports stay packed until a plan allows them, and plans allow as many steps as unpack into 8 MiB. The coordinator of the case now takes 133 MiB.

An independent test of the fix found that the coordinator took the steps that were being reported for the run's progress. That went back for a moment, and a coordinator with notice got no heir, since thousands of steps seemed to be planned.
An epoch now has no reached step until those reports are in. `LongIntervals.ACoordinatorWithNoticeStillGetsAnHeir` and [a case](../../tests/cases/record/coordinator_gets_no_heir_long_after_a_save.py) show it.

**Tests.** `LongIntervals.ManySumsCostNoStepAndAreReportedAFewAtATime`, `LongIntervals.ALostRegionIsReplayedOverManySums`, and [the case](../../tests/cases/limits/broken_link_takes_nodes_past_memory_limit.py).

**Cost.** An adoption takes a round trip of the tree for each 512 steps since the last save, or each 64 with 100 sums. No node joins or leaves meanwhile.
