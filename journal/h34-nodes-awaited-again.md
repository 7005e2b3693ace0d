# H34: A resumed run waited again for the nodes of `--nodes`

**How it showed.** A run with `--nodes 4` was stopped with `--now` before its first save. One node was drained, and the resumed run waited for four for ever. An independent tester of the core found it.

**The cause.** A run with no save that was not stepping was taken for one that had never begun.

**The fix.** A run has begun once it has had an epoch.

**The test.** `Clients.ARunThatHasBegunDoesNotWaitForItsNodesAgain`.

**What it cost.** Nothing.
