# A reader lost its step when all machines were replaced

**Found by** an independent test of archives and upgrades.

**How it showed.** A stalled export failed 30 s after the last of its first nodes had been drained.

**Cause.** Its hold was placed only on the nodes of its first catalogue.

**Fix.** The holding thread asks for the nodes every 2 s, and tells the new ones.

**Test.** `tests/cases/archives/replaced_machines_drop_readers_step.py`.

**Cost.** One catalogue every 2 s for each held step. A reader whose whole process is stopped cannot do this.
