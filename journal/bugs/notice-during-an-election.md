# A notice during an election ended the node at once

**Found by** an independent test of `halo reclaim`, and by a test of a drained coordinator that failed in 1 run of 11 under load.

**How it showed.** `halo reclaim` had the coordinator resign, SIGTERM followed, and the node ended within 0.4 s with its region. The run rolled back. In the second case an election took 11 s, and a node with 600 s of notice ended after 8.

**Cause.** A node that knew no coordinator at the instant of its notice took the cluster for dead. Otherwise it waited a fixed 8 s for one.

**Fix.** A node ends at once only if it has had no coordinator for 8 s already. It then waits for a tenth of its notice, and 8 s at least.

**What failed.** The tenth alone made the last nodes of a cluster that is shut down whole wait a minute, which `AWholeClusterDoesNotWaitItsNoticeOutAndGoesOnWhenItReturns` refuses. So the longer wait holds only while the store works, without which nobody can be elected.
A first form of the test paused all voters and wanted the longer wait then too. A node cannot tell that from a cluster that is shut down, so the test now cuts only the coordinator off. With no quorum the wait is 8 s, as it was.

**Test.** `Deadlines.ANoticeThatComesAsTheCoordinatorResignsCostsNoStep`, `Deadlines.ANodeWaitsATenthOfALongNoticeForACoordinator`, and the long case `reports/shutdown_after_notice_loses_the_node`.

**Cost.** A node that gets SIGTERM within 8 s of its cluster's end takes up to 8 s to go.
