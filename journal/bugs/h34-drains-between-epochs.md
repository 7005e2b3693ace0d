# H34: Between two epochs a drain does not look at memory

**How it showed.** A drain was waiting because the other nodes lacked the memory. Another node restarted, the drain exited with 0, and the run waited for machines. An independent tester of the drains found it, from a lead of the tester of the core.
A run that has not had its first epoch fails instead, as any does that is given to too small a cluster. No saved step is lost.

**The cause.** Only a running epoch keeps a leaving node. Every launch leaves such nodes out.

**The fix.** While an epoch finds that the others lack the memory, the launcher *retains* its leaving nodes. They are not called drained, and they step in the next epoch too.
They take copies there as they did before the fault, and those are moved again before the drain returns. A node that has been called drained is never retained, since it may be wiped.

**What it costs.** Such a drain also waits while the run waits for a lost machine. A new machine, or stopping the run, ends it.

**What is open.** Only the coordinator's process knows whom it retains, and it knows them by their enrolment. So the drain still ends if either restarts. The record would have to say which leavers
have not been called drained. A fault that no lost node explains lets them go on purpose: the search for its cause passes over leaving nodes, so a faulty one would be taken back until the run failed.
A drain that begins before an epoch has measured its memory does not wait either. In a `setup` that is how a stuck node is got rid of.
A drain of the coordinator's own node also ends when the run outgrows all nodes, and so saves and ends its epoch. A tester saw a drain end that way once, and the simulator then showed it for the coordinator's node
with each of four rates of growth, and for another node with none.

**An attempt that failed.** A retained node was at first left out if a link test had found one of the crew's links broken. That lost it after a power cut of another machine.


**A drained coordinator** resigned after another machine had been away for 20 s, and its drain then ended. A tester of the fix found that. It now keeps its role while the run needs its memory: `DrainOfTheCoordinatorThatWaitsForMemory`.
**The tests.** In `DrainThatWaitsForMemory`, `GoesOnWaitingAfterARollback` and `GoesOnWaitingWhileAMachineIsAway` failed before. `GoesOnWaitingUnderAnotherCoordinator` is expected to fail,
and so is `Resizing.ADrainOfTheCoordinatorGoesOnWaitingWhenTheRunOutgrowsAllNodes`.

**An attempt that failed.** Before a run's first save, the loss of another node still ends the drain, as a tester of the fix found. Keeping the leaver after "the first state does not fit" held the drain,
but the run then began again without one of its nodes, and waited for ever. So that was undone. `ADrainThatWaitsForMemoryOutlastsAFirstStateThatDoesNotFit` is expected to fail.
