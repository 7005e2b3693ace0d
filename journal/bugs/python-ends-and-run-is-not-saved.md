# A run was not saved when Python was killed

An independent test of Python and the exports found it.

**How it showed.** All steps since the last save were lost.

**Cause.** `halo run` found its output closed, and ended its nodes at once.

**Fix.** It has them save and stop first.

**Test.** `test_a_run_saves_and_stops_when_only_python_gets_a_signal` in `tests/system/test_python_readers.py`.
