# `status` waited for a disk that was lost in a commit

An independent test of mixed storage found it.

**How it showed.** A needed disk and the coordinator were lost between a step's two commits. The next coordinator answered no `status` and no reader until a disk came.

**The cause.** The step could not be told, and the run as it was before that step was only in the lost coordinator's memory.

**The fix.** The first commit carries that too (`last_told`), and the second drops it. So does a merge, since the other history may have told of more. A client that has heard of the hidden step shows that the metadata is stale, and is not answered from it.

**Test.** `MixedStorage.ANewCoordinatorTellsOfTheStepBeforeOneThatHasLostADiskInItsCommit`.

**Cost.** On mixed storage the active run is in the metadata twice for the length of a commit, before compression.
