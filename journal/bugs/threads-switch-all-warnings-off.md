# Threads switched all warnings off

**Who found it.** An independent test of models in Python.

**How it showed.** After several threads had run a class, no `HaloWarning` was shown or raised.

**The cause.** `catch_warnings` puts the process's filters back in the wrong order if two overlap. The limit of recursion had the same flaw.

**The fix.** No filter is changed, and translations take turns.

**The tests.** `tests/cases/python/threads_switch_all_warnings_off.py`.

**What it cost.** Nothing.
