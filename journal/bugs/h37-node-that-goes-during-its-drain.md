# H37: A drain calls its node bad input if that restarts

**How it showed.** If a node restarted or was cut off during its own drain, `halo drain` exited with 2 and "no node is in the cluster", as for a wrong name, although the drain had begun. An independent tester of the core found it.

**The cause.** Each repeat of the request looks the name up among the present members.

**The fix.** Once the coordinator has said what the drain waits for, that answer is exit code 1, and says not to wipe the node and to repeat the drain.

**The test.** `DrainOfANodeThatGoes.IsNotCalledBadInput`.

**What it cost.** Nothing.

**A first form** missed the first case, as a second tester found: the node went while the coordinator still held the first request, so the client had been told nothing.
The coordinator now holds that request out, and says that the node has gone: `NorIfThatIsBeforeTheFirstAnswer`.
