# A draining node wrote a new copy of the model

An independent check of 0.2.0 reported it, and was then changed to excuse it.

**How it showed.** A node that was leaving stored the model on its own disk, against the promise that it gets no new copy.

**The cause.** It may be the last that has the model, in its memory.

**The fix.** It writes none. If no disk has that model, the coordinator says so in its housekeeping, and the node stores it on one that stays.

**Tests.** `DrainingNode.ThatAloneHasTheModelStoresItOnOthersAndNotOnItself`. The same review found that the test of an imported run's last two saves had been dropped. It is back, as `ItsLastTwoSavesShareNoneAfterADiskIsReplaced`.

**What it cost.** None.
