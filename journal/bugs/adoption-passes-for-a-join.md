# A new coordinator took an adoption for a join

An independent check of clients' records found it in 0.4.0. A run with checkpoints had had a broken connection. Its coordinator then changed, and all went back to step 0, since "nodes have joined or left".

**Cause.** An adoption moves the topology's first step to the checkpoint at which it opens. A new coordinator opens at the announced step, and took that later step for a change of nodes.

**Fix.** A held node tells the step since which its nodes have really been the same.

**Tests.** `LongIntervals.ANewCoordinatorAdoptsNodesThatWereAdoptedAtACheckpoint`, and [the case](../../tests/cases/record/new_coordinator_after_an_adoption_rolls_back.py).

**Cost.** None.
