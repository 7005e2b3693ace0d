# F1: a new coordinator began without nodes that still trusted the old one

The project's own tests found it, and the review of 1c83617 traced its cause.

**How it showed.** `test_nodes_lost_in_the_middle_of_solving_change_nothing[19]` failed now and then on a loaded machine. It killed a node that
had no region, and waited for a recovery that never came. For users it cost only time: the late nodes joined afterwards.

**Cause.** A deposed coordinator said nothing. Its followers trusted it for 2.5 s more, and its successor waited only 2 s for arrivals, or 1 s if
one node was missing. `--expect-nodes` also gave up after 2 s.

**Fix.**
- A coordinator that steps down tells its members, who look for the successor at once.
- That message can be lost. So if several nodes of the last epoch are absent, a new coordinator gives them as long as it gives any silent member.
- With `--expect-nodes`, a cluster's first run waits for that many, for a minute at most.

**Tests.** In `tests/unit/cluster/unreliable_test.cpp`, with the race forced: `Office.ASuccessorBeginsWithTheNodesThatTrusted...` (two) and
`Office.TheFirstRunWaitsForTheNodesThatAreExpectedButNotForEver`. The system test is unchanged.

**Cost.** If the coordinator and another node are lost together, the recovery comes up to 2.5 s later. A Slurm job with a dead machine starts a
minute later. A pulse has one more field.
