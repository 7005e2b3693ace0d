# A branch's first state was not among its kept steps

An independent test of Python and the exports found it.

**How it showed.** `frames()` left out a step that `--all-steps` had.

**Cause.** The metadata lists an import apart from the saves.

**Fix.** `halo status` lists it too. The status that nodes give is unchanged, since a job archives the steps in that.

**Test.** `test_branches_that_end_at_different_steps_are_not_called_equal` in `tests/system/test_python_readers.py`.
