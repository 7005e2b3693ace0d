# An upgraded cluster recomputed nothing

**Found by** an independent test of archives and upgrades.

**How it showed.** A finished run lost a kept step. `verify` said that it was being recomputed, and it never was.

**Cause.** `halo migrate CLUSTER_FILE` built a model again only if one was named, so the nodes had a plug-in that they refuse.

**Fix.** It builds every model that it can, and warns of the others. Until then the cluster and `verify` say what is missing.

**Test.** `tests/cases/archives/upgraded_cluster_recomputes_nothing.py`.

**Cost.** One compilation for each different model of the user's.
