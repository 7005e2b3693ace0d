# L22: Copies that were made in one rack stay there

**How it showed.** What was submitted or saved while the other rack was away had all its copies in one rack for good, and `verify` called it sound. The loss of that rack would have taken the run. An independent tester of the core found it.

**The cause.** Racks counted only when a copy was placed. The repairer counted machines.

**The fix.** A piece whose copies share a rack gets one more while the members name another rack. That comes after all needed copies.

**The test.** `Racks.ARackThatComesLaterGetsACopyOfAllThatIsNeeded`.

**What it cost.** Such pieces keep three copies, so a new rack is sent one copy of all that is kept. If it has no room then, the copy goes to another machine of the first rack, and is not tried again.

**What is open.** That last case, which `Racks.ARackThatWasFullGetsItsCopiesOnceItHasRoom` shows, and is expected to fail. The repairer asks for a number of copies, and three in one rack meet it.
It would have to ask for a rack, and look again when room appears. That has not been tried.
