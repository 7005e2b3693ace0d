# A node that kept restarting cost a third rollback if it had been the coordinator

The simulator found it, with seed 10005000308, once a new timer had shifted that schedule. Each failure there cost 100 s, and the run passed its limit.

**Cause.** A node is set aside at its second failure. The count died with the coordinator, and its successor did not count that death.

**Fix.** If just one node of the last epoch is absent or has restarted, a new coordinator counts a failure of that node.
At first that left out every node that joined it later, as a possible replacement of the failing one. `GoesOnWaitingUnderAnotherCoordinator` showed it.

**Test.** `RestartingCoordinator`. **Cost.** None.

**A second cause.** Seed 5000308 then failed with only two such failures. Its steps take 31 s, and an epoch planned seven at once, so the checkpoint that should follow a fault came after 220 s.
Plans now reach a minute ahead at most, or two steps. Once a run has had a fault, two are planned until one has been timed. Two tries that went by the nodes' own times changed nothing, since the simulator models those. The coordinator's clock now counts, also for how near the end is. That leaves nodes less slack where a step takes over about 7 s.

**A third time.** The heir's messages shifted the schedule again. The node then failed half a second before the first checkpoint of each epoch, which came after three steps, or 98 s. An epoch that follows a fault now plans one step until that has been timed, so the checkpoint is of its second.

**Seed 31000927** looked alike, and is not. Its processors are slowed, and the first step of each epoch takes 52 s among 42 nodes that are all each other's peers, where later ones take 4. The two failures that it takes to set a node aside then pass the limit. Why that step is so dear has not been traced.

**A fourth time,** after adoption had shifted it again. The node was set aside for 20 s, which is half a step, came back at the next checkpoint, and cost three more steps. A term now lasts at least six steps.
