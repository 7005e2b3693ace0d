# An archive's history called a step safer than clients were told

A reading of the fixes for mixed storage found it.

**The cause.** If a step's metadata file never reaches its disks, the metadata lowers what the step's event says. Watchers got the lowered event. Archives, and readers of a run's files, got the stored one.

**The fix.** `SavedRun::for_each_event`, through which all those read, lowers it too.

**Test.** `ArchivedHistory.CallsAStepNoSaferThanClientsWereTold`. **Cost.** None.
