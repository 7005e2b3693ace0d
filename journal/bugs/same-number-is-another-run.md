# 1.0 made another run than 1

**Found by** an independent test of the clients.

**How it showed.** The folder was not reused, and a continued run went past its ending.

**Cause.** Settings were compared as text.

**Fix.** The [one identity](../one-identity.md) has the values of the stored schema.

**Test.** `tests/cases/clients/same_number_is_another_run.py`, and `tests/system/test_identity.py`.

**Cost.** None.
