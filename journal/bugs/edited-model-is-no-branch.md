# An edited model was taken for no branch

**Found by** an independent test of the archives.

**How it showed.** A second phase under the same file name made no step.

**Cause.** Models were compared by their file's name.

**Fix.** They are compared by [one identity](../one-identity.md).

**Test.** `tests/cases/archives/edited_model_is_no_branch.py`, and `tests/system/test_identity.py`.

**Cost.** None.
