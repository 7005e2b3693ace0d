# A joiner's checkpoint took the room of the next save

An independent test at the system's limits found it in 0.4.0. On disks that held 2.3 saves, a node joined a run with `--save-every`. The next announced step then failed, and the run rolled back twice.

**Cause.** Each reason for a checkpoint had its own rules, and those for a join or a drain did not ask for room. The coordinator also looked at the disks only after a save, unless they were short by then.

**Fix.** All who wait for a stored state pass one gate in `SaveTracker`. They get a checkpoint if the disks have room for four saves, and otherwise an announced step, which replaces the last. The disks are looked at every second.
We did not make them wait for the next step that the run names, since that may be hours away.

**Tests.** `TightDisks.GetAnAnnouncedStepForANewcomerAndNoCheckpoint`, and [the case](../../tests/cases/limits/join_on_disks_that_hold_two_saves_costs_rollbacks.py).

**Cost.** On tight disks, a join announces a step that the run does not name.
