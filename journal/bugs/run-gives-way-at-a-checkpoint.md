# A run gave way to a replay without a save

A unit test found it, when submissions came to take a little longer.

**How it showed.** A client waited for an earlier run's lost history. The active run gave way at an unannounced checkpoint that was under way, and told of a rollback to step 0. The coordinator's loss would then have cost those steps.

**The cause and the fix.** It gave way after any stored state. It now waits for the save that it has already asked for.

**Test.** `HopelessGaps.AReplayDoesNotWaitForTheActiveRunsNextRegularSave`. **Cost.** The replay may begin one save later.
