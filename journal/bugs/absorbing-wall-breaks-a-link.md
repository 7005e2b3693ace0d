# An absorbing wall broke a link

**How it showed.** The run failed when the first cone reached the wall. An independent test of the solver and the libraries found it.

**The cause.** The wall killed the cone, and its parent was not told.

**The fix.** The moves and births of a tree stop at such a wall.

**The test.** `test_library_rates.py`.

**What it cost.** Cell bodies are not absorbed either. The walls must be set before `setup`, or the step fails.
