# A `setup` that slept held the run for ten timeouts

A review of the stated limits showed it (K39).

**How it showed.** The run waited for ten times `--rule-timeout`. And a `setup` whose trial had taken too much memory was then run in the node itself, where the kernel might kill it.

**Cause.** A call without processor time was taken to be starved. A trial that was given up had no verdict.

**The fix.** Linux says whether a thread sleeps, or waits for a processor or a disk. The time in which all threads of a `setup` sleep counts in full, in the node and in its trial. A trial that passes the node's memory limit refuses the model, and the kernel is told to kill a trial before its node. During a load, the watchdog looks every 10 ms and not every 50.

**Test.** The last two in `test_slow_setup.py`.

**Cost.** A `setup` that waits for longer than `--rule-timeout` needs a larger one.

**What is left.** A node that gets SIGKILL in `setup` ends. Only a parent process could start it again, and then the id that an operator stops or kills would not be the node's. That is a service manager's work, so it was not built. `test_impure_setup.py` shows it.
