# W38: Python's `stop` and `wait` did nothing

**How it showed.** A `Run` was stopped, and then resumed in a shell. Its `stop()` left the run going, and its `wait()` returned at once. An independent tester of the clients found it.

**The cause.** Both asked only the process that had begun the run, although that had ended.

**The fix.** Once that process has ended, they ask the folder. `wait` then follows the run as it does one that another process has begun, and so raises if it has been given another last step.

**The test.** `test_python_stops_or_awaits_its_run_that_another_has_resumed`.

**What it cost.** One `halo status` in each such call.
