# An interrupted sweep waited for its runs

An independent test of Python and the exports found it.

**How it showed.** They still stepped 25 s after SIGINT to Python alone.

**Cause.** Only the main thread hears of the signal.

**Fix.** The sweep knows its threads' commands, and ends them before it waits.

**Test.** `test_a_run_saves_and_stops_when_only_python_gets_a_signal` in `tests/system/test_python_readers.py`.
