# A second migration put the old plug-in back

**Found by** an independent test of archives and upgrades.

**How it showed.** `halo migrate DIR MODEL` ran while one node's folder was away. Once that was back, `halo migrate DIR` replaced the stored model, and its sources, with the old plug-in.

**Cause.** The migration changed the run without raising its version vector, so the folder that returned tied with the others.

**Fix.** An upgrade is counted on the timeline of conversions. Of two histories that are merged, the one with more upgrades gives the model. See [who-made-a-step](../who-made-a-step.md).

**Test.** `tests/cases/archives/migrate_puts_old_plugin_back.py`, and `tests/system/test_upgraded_steps.py`.

**Cost.** None.
