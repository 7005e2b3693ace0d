# Closed terminal saves nothing

An independent test of Python found it. The terminal closes, or a notebook's kernel is shut down or restarted, while Python has a run at work; the run ends without a save, and all steps since the last one are lost.

**Cause.** `halo run` did not catch SIGHUP, and a kernel that shuts down signals its group again and again.

**Fix.** The command is outside that group, and saves when its output loses its reader. `halo run` in a terminal had the same bug: it now saves at SIGHUP, also though it can no longer write there.

**Test.** `clients/closed_terminal_saves_nothing`. **Cost.** None.
