# A branch could not drop a parameter

**Found by** an independent test of the archives.

**How it showed.** A second phase without `growth` could not start from a run that had set it.

**Cause.** All of the origin's settings were given to the new model.

**Fix.** An inherited setting that the model does not know is dropped, with a warning. One that the command gives is still refused.

**Test.** `tests/cases/archives/branch_cannot_drop_parameter.py`.

**Cost.** None.
