# A sweep checked values without its origin's

**Found by** an independent test of the clients.

**How it showed.** Sound values were refused. Without a named model, none was checked.

**Cause.** `halo describe` was given only the case's own settings.

**Fix.** The command resolves each case as its run would, and stops there.

**Test.** `tests/cases/clients/sweep_checks_without_origins_parameters.py`, and `tests/system/test_sweeps.py`.

**Cost.** The origin is opened once more for each combination.
