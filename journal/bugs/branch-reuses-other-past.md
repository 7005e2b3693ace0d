# A branch was answered with another origin's

**Found by** an independent test of the clients.

**How it showed.** B's branch had the observables and times of A.

**Cause.** Two origins had one state, and the past was not compared.

**Fix.** The past is a part of the [one identity](../one-identity.md).

**Test.** `tests/cases/clients/branch_reuses_other_past.py`, and `tests/system/test_identity.py`.

**Cost.** None.
