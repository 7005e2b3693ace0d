# An old run went on without an option that mattered later

**Found by** an independent test of the archives.

**How it showed.** `-Draised=dose` was lost, with exit code 0.

**Cause.** No saved step showed it.

**Fix.** The source is compared with the plug-in's line tables: see [unrecorded-options.md](../unrecorded-options.md), also for the wrong guesses and what is left.

**Test.** `tests/cases/archives/old_run_goes_on_without_late_option.py`.

**Cost.** For an old archive, a source whose lines have only moved needs `HALO_CXX`.
