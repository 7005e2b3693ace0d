# A moved package made another run

**Found by** an independent test of the packages.

**How it showed.** The same `submit` gave a second run.

**Cause.** Runs were compared by the plug-in's bytes, which have the headers' paths.

**Fix.** The [one identity](../one-identity.md) has a checksum of the preprocessed text without paths.

**Test.** `tests/cases/installed/moved_package_makes_another_run.py`, and `tests/system/test_identity.py`.

**Cost.** One stored field.
