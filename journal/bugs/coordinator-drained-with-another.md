# The coordinator, drained together with another node, made all restore

An independent test of the core found it, with two spares and no deadline.

**Cause.** The coordinator's way out is chosen anew in each turn. An heir that has just been named says that it cannot be adopted, which will pass. The coordinator took that for lasting, and chose to halt and save, which cannot be taken back.

**Fix.** While nodes change, and for two heartbeats after the save that follows, their word only delays the resignation. A deadline still ends that wait in time for a save.

**Tests.** `Heirs.TheCoordinatorAndAnotherNodeAreDrainedTogetherWithNoRestore`, and [the case](../../tests/cases/record/coordinator_drained_with_another_makes_all_restore.py).

**Cost.** If a node really cannot be adopted after such a change, the run saves once more than it did.
