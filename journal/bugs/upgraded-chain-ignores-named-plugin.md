# An upgraded chain ignored the plug-in that was named

**Found by** an independent test of upgrades and jobs.

**How it showed.** The job built the stored sources without the user's library, and failed.

**Cause.** It used a named model only if the archive had no sources.

**Fix.** For an archive of another release, a named plug-in is used.

**Test.** `tests/cases/jobs/upgraded_chain_ignores_named_plugin.py`.

**Cost.** None.
