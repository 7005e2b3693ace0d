# A continued run went past its ending

**Found by** an independent test of the archives.

**How it showed.** With a default spelt out, or a copy of the source, the run counted as a branch.

**Cause.** Settings were compared as text, and models by their file's name.

**Fix.** They are compared by [one identity](../one-identity.md).

**Test.** `tests/cases/archives/same_run_passes_ending.py`, and `tests/system/test_identity.py`.

**Cost.** None.
