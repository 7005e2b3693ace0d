# A coordinator that kept being stopped kept its role

An independent test of the fixes of stalls found it. Stopped for 2 s in every 2.3 s, the coordinator gave up its region, and the run still crawled.

**Cause.** It plans every step, and we had assumed that a coordinator with no region costs nothing. That is true of a slow processor, and not of long stops.

**Fix.** Once it has sentenced itself, and is stopped for most of the time, it leaves as a drained coordinator does: it saves a step, and names a successor.

**A second cause.** The run then had only 80 steps where it had had 210. Every commit waited up to 5 s for each member's metadata file, also for a member that was set aside. It no longer waits for those, unless it needs their copy.

**Tests.** `StoppedCoordinator`, and the case, in which the run has its speed back after 37 s. **Cost.** One more saved step. The successor must find the slow node again.
