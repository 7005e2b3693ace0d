# L19: The only state from which a result can be had is deleted

**How it showed.** Two machines lost their disks, and with them a piece of a finished run's import and one of its last save. The save before it was whole, but another run was active, so it was not used yet ([H33](h33-lost-step-on-a-busy-cluster.md)).
Meanwhile halo deleted it for room, let a drain wipe it, or left it on one disk. The result was then gone for good. An independent tester of the core found it.

**The cause.** Nothing asked whether a save before the last had become more than good to have.

**The fix.** While neither a run's last save nor its import is whole, the save before the last is among its files: it is repaired, a drain waits for it, and it does not make way. `halo status` no longer advises to forget such a run.

**The test.** `OnlySource` in `unrecomputable_saves_test.cpp`. On real processes, the case with full disks now ends with the export. The other two no longer find a piece with one copy to strike.

**What it cost.** Such a save keeps its room until the last one is recomputed, or the run is forgotten.
