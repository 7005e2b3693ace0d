# Steps were confirmed in memory unasked

A review of the promises against the brief found it in 0.2.0.

**How it showed.** A cluster whose disks were full, away or missing went on telling `saved` and `done`, with `durable` false.

**The cause.** A confirmation counted machines.

**The fix.** It counts disks too, unless the operator gives `--allow-memory`. See [what fails together](../what-fails-together.md#memory-confirms-nothing-unasked).

**Tests.** `MixedStorage`, `test_storage_kinds.py`, and half of the simulated schedules with mixed storage. The tests of steps in memory now give that word.

**What it cost.** A cluster with no disk needs the option after the upgrade. One with some waits for them.
