# `diff` called two different branches equal

An independent test of Python and the exports found it.

**How it showed.** They ended at steps 90 and 100.

**Cause.** The latest step that both held was the one at which they branched.

**Fix.** Python raises BadInput unless the step is one run's last, and the other has computed it. The first try refused all unequal ends, and so the
comparison of a kept step's archive with its run.

**Test.** `test_branches_that_end_at_different_steps_are_not_called_equal` in `tests/system/test_python_readers.py`.
