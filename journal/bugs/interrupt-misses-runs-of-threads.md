# Interrupt misses runs of threads

An independent test of the fixes for Python found it. A script calls `halosim.run` in a pool of threads, and the user presses Ctrl-C; no run saves or stops, and the script waits for their last step.

**Cause.** Every command had been given a session of its own, and only the main thread hears of an interrupt. No release had this.

**Fix.** Another thread's command stays in Python's process group.

**Test.** `clients/interrupt_misses_runs_of_threads`. **Cost.** None.
