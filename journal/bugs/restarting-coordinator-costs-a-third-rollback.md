# A node that kept restarting cost a third rollback if it had been the coordinator

The simulator found it, with seed 10005000308, once a new timer had shifted that schedule. Each failure there cost 100 s, and the run passed its limit.

**Cause.** A node is set aside at its second failure. The count died with the coordinator, and its successor did not count that death.

**Fix.** If just one node of the last epoch is absent or has restarted, a new coordinator counts a failure of that node.
At first that left out every node that joined it later, as a possible replacement of the failing one. `GoesOnWaitingUnderAnotherCoordinator` showed it.

**Test.** `RestartingCoordinator`. **Cost.** None.

**What remains.** In that schedule, even two such failures would have taken 10 s more than the limit allows. So the seed can fail again when its schedule shifts.
