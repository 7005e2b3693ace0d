# A cluster answered a branch with another origin's

**Found by** an independent test of the clients.

**How it showed.** Both branches had one id.

**Cause.** The fingerprint left out the past.

**Fix.** It is taken from the [one identity](../one-identity.md).

**Test.** `tests/cases/clients/cluster_branch_reuses_other_past.py`, and `tests/system/test_identity.py`.

**Cost.** None.
