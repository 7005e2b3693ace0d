# An old run's history was never recomputed

**Found by** an independent test of archives and upgrades.

**How it showed.** A run of ae355da lost a log segment. It stayed lost, though the model gives the same bits today.

**Cause.** A recomputed segment had to have the lost one's SHA-256, and that release wrote a field which no longer exists.

**Fix.** A trial first shows that this release reaches a saved digest of the old one. The segment is then taken whatever its bytes. See [who-made-a-step](../who-made-a-step.md).

**Test.** `tests/cases/archives/old_history_not_recomputed.py`.

**Cost.** Such steps are computed twice.
