# Other interrupt stops background run

An independent test of Python found it. A run goes on in the background, and the user interrupts a cell that has nothing to do with it; the run stops with no word, and `wait()` then returns with an early step as its result.

**Cause.** The command was in Python's process group, to all of which a notebook sends SIGINT.

**Fix.** It has a session of its own. Python stops it only if the wait for that run is interrupted.

**Test.** `clients/other_interrupt_stops_background_run`. **Cost.** None.
