# L22: Copies that were made in one rack stay there

**How it showed.** What was submitted or saved while the other rack was away had all its copies in one rack for good, and `verify` called it sound. The loss of that rack would have taken the run. An independent tester of the core found it.

**The cause.** Racks counted only when a copy was placed. The repairer counted machines.

**The fix.** A piece whose copies share a rack gets one more while the members name another rack. That comes after all needed copies.

**The test.** `Racks.ARackThatComesLaterGetsACopyOfAllThatIsNeeded`.

**What it cost.** Such pieces keep three copies, so a new rack is sent one copy of all that is kept.

**A first form** gave the copy to the first rack if the other was full, and never tried again. A second tester showed that those useless copies could leave no room for the next run.
The repairer now waits until another rack has room for them and two saves, and looks once a minute: `Racks.ARackThatWasFullGetsItsCopiesOnceItHasRoom`.
