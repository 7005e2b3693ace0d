# A reuse forgot a default that was given

**Found by** an independent test of the archives.

**How it showed.** The branch of a reused run took an edited default, and the same commands in an empty folder did not.

**Cause.** Runs are compared by values, but a branch inherits settings.

**Fix.** Folders, clusters and jobs note the parameters in which two commands differ, and a branch asks if such a default has changed. See [one-identity.md](../one-identity.md).

**Test.** `tests/cases/archives/reuse_forgets_a_given_default.py`, and `tests/system/test_identity.py`.

**Cost.** A field in the definition, and a file in such a folder. A folder that cannot be written gets only a warning.
