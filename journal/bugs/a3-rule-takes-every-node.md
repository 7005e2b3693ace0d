# A3: a rule that got its node killed took one node after another

The documents of 1c83617 admitted it, and the review of that commit listed it as a bug.

**How it showed.** With nothing to restart the nodes, each recovery gave the guilty agent to another node, until the witnesses had no quorum.

**The cause.** Only a node's next process reads [the trace of its calls](../runaway-rules.md). Without one, the death looked like any lost machine.

**The fix** (`epochs/vanishings.hpp`). The record lists the epochs that have lost a node which stays away, with the last step that their plans allowed.
The survivors tell that step, so it is known even if the coordinator was the victim. After two such epochs, the next is allowed one step at a time.
The run fails when two more lose a node in the very same step.

Kills from outside must not look like that. Our first attempt only rested between the epochs, and a test that killed a node 300 ms after each recovery
failed a sound run: it hit the same step twice. So the last epoch also holds still just before that step, for five times as long as the one before
had lasted, from 6 s to 5 minutes. A kill that goes by the clock, by a recovery or by the run's progress falls into that time.

Not built: a second process that outlives the node and reports its trace. Slurm and a container's end kill it with the node, and those are the cases.

**Tests.** `tests/unit/cluster/vanishings_test.cpp`, and `test_lasting_troubles.py` with real processes.

**Cost.** New fields in the record, the heartbeat and `Begin`. A second permanent loss before the run has saved the steps of the first delays the recovery
by 6 s, and those steps then have a barrier. The rule still takes four nodes, so a cluster of fewer than six may be left waiting for machines.
Without the trace there is no proof: four machines that die for good in turn, the last two while the same step is being computed and none in the far longer
pauses, fail a sound run. It can be resumed.
