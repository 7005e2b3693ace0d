# Three cases of a pending stop were now and then not set up

The full CI found it. Each case freezes one of three nodes, with `--copies=3`, and needs a `halo stop` that then waits. In about one try of twenty the stop ended with 0, at the last saved step.

**Cause.** The frozen node was any but the coordinator. If it led etcd, or was the first that the client asked, the first answer took 1 to 4 s (19 of 24 tries). The coordinator drops a silent node after 4 s. So the stop could come after the fault was known, and find a run that waited with no step in memory. Such a stop has nothing to save.

**A wrong guess.** We first thought that the stop saved with two copies. The coordinator's log showed no save.

**Fix.** The cases freeze a fourth node, which joined after the elections, with `--copies=4`. The first answer then took at most 0.1 s in 24 tries on a machine with twice as much work as cores. Their verdicts are unchanged. commands.md now says what such a stop does.

**Not done.** A stop could always wait until the furthest step is computed again. It would then never end on a cluster that has lost its machines for good, to save steps that `resume` computes anyway.
