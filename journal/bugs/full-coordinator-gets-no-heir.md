# On nearly full nodes the coordinator got no heir

An independent test of the core found it, with nodes over 90% full. A spare of the coordinator's own size joined as any node does, and the drain then waited for memory.

**Cause.** Only a successor can give the coordinator an heir. But a node whose memory the others need was told to wait for a glide, before anyone had asked whether it could pass its role on.

**Fix.** Such a coordinator passes its role on as soon as a node that is fit to be its heir is there.

**Tests.** `DrainOfTheCoordinatorThatWaitsForMemory.HandsItsRegionToAMachineThatComes`, and [the case](../../tests/cases/record/full_coordinator_gets_no_heir.py). **Cost.** None.
