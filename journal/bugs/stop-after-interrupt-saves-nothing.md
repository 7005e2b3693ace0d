# Stop after interrupt saves nothing

An independent test of Python found it. Ctrl-C ends `run.wait()`, and a second later the program calls `run.stop()` or ends; the save that was under way is given up, and all steps since the last one are lost, with no error.

**Cause.** The command had already had Ctrl-C, with Python's process group, or SIGTERM from another thread. It takes a second signal for an order to stop at once.

**Fix.** Commands have a session of their own, and one function asks each to end, once. Only an interrupt of that wait sends a second signal.

**Test.** `clients/stop_after_interrupt_saves_nothing`. **Cost.** None.
