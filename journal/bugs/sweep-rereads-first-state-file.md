# A sweep's runs began with different files

An independent test of Python and the exports found it.

**How it showed.** One seed had 100 agents, and the next 300.

**Cause.** Only the path was kept.

**Fix.** The sweep copies the file, with those that are named after it, to where its workers find them.

**Test.** `test_all_runs_of_a_sweep_start_from_the_files_as_they_were` in `tests/system/test_python_readers.py`.

**Cost.** The room for that copy.
