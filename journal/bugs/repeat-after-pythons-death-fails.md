# A script failed if it was repeated at once after a kill

**Found by** an independent test of the clients.

**How it showed.** It followed the run that the dead script was still saving, and raised `RunFailed` when that stopped.

**Cause.** Nothing told that stop from an operator's.

**Fix.** A command that stops for a lost reader leaves a mark in the folder, and `halosim.run` then goes on with the run.

**Test.** `tests/cases/clients/repeat_after_pythons_death_fails.py`.

**Cost.** `halosim.start` and `halo run --reuse` still report the stop.
