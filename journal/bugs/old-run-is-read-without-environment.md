# An old run was read without its environment

**Found by** an independent test of the fixes.

**How it showed.** A `setup` of 0.1.0 took the world's size from an environment variable. An export had the default size, with no word.

**Cause.** The [confined process](reading-old-archive-runs-code.md) wipes its environment, and noticed only a missed file.

**Fix.** The plug-in's `getenv` is bound to a function that notes the call, and reading is then refused. Calls that only ask, such as `access` and `getcwd`, are allowed, since their failure would also pass for an answer.

**Test.** `tests/cases/archives/old_run_is_read_without_environment.py`.

**Cost.** Such a run needs `halo migrate` before it is read.
