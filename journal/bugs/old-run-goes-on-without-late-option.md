# An old run went on without an option that mattered later

**Found by** an independent test of the archives.

**How it showed.** `-Draised=dose` was lost, with exit code 0.

**Cause.** No saved step showed it.

**Fix.** The user is always asked for the options: see [unrecorded-options.md](../unrecorded-options.md), also for the wrong guesses.

**Test.** `tests/cases/archives/old_run_goes_on_without_late_option.py`.

**Cost.** A user's model of 0.1.0 needs `HALO_CXX` once.
