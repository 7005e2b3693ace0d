# A replay gave its heir the id of the lost stepper, and the survivors spun

Seed 950000009 found it, once other changes had shifted its schedule. Its process never ended. The bug is in 0.4.0 too.

**Cause.** A new heir's id is above all that the survivors have heard of. A node heard of heirs only in plans and replays, and not in the topology that it joined. Here the lost node had once been an heir, and every survivor had joined after it.
The replay took its id again, and each survivor then tried for ever to lock the old link and the new one, which were the same.

**Fix.** A survivor also counts every stepper of its topologies. A link that would be redirected to itself is an error, which costs a rollback.

**Tests.** `LostRegions.OfAnHeirAreReplayedByNodesThatAllCameAfterIt`, and the seed. **Cost.** None.
