# Stop after interrupt saves nothing

An independent test of Python found it. Ctrl-C ends `run.wait()`, and a second later the program calls `run.stop()` or ends; the save that was under way is given up, and all steps since the last one are lost, with no error.

**Cause.** The command had already had Ctrl-C, with Python's process group, or SIGTERM from another thread. It takes a second signal for an order to stop at once.

**Fix.** Python tells its commands that only a second SIGINT means that. We first had Python send one signal at most, but [a thread's command](interrupt-misses-runs-of-threads.md) must stay where others can signal it.

**Test.** `clients/stop_after_interrupt_saves_nothing`. **Cost.** None.
