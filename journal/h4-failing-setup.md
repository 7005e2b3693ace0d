# H4: a `setup` that failed only on the nodes took the cluster down

**How it showed.** A `setup` read a table that only the client had, and so looped or crashed on the nodes. Each new coordinator loaded the model
and was lost in turn. The run never failed, could not be stopped, and the cluster took no other.

**Cause.** `setup` runs on a node's loop, outside any epoch, and the watchdog looked only at the threads that step.

**The fix.** That model is now [refused](w6-impure-setup.md), but a `setup` can still fail on some machines only, as for lack of memory. So the watchdog
also watches each load. If it crashes, calls `exit`, or passes the limits of a rule, the node starts again in place, and its new process refuses that run's
model without loading it. From there the rules for a node that cannot load a model apply: it is left out, and the run fails if all are.

**The option that lost.** A trial in a child process runs each `setup` twice, and blocks the loop just as long.

**Tests.** The last three of `test_impure_setup.py`.

**Cost.** `--rule-timeout` and `--memory-limit` now bind `setup` on a node. A saved run whose `setup` needs longer goes on by `--from` with a larger timeout.
Each node that the model fails on restarts once, and tries that run again only after another restart. While `setup` loops, its node does not answer,
and nodes that become coordinator can meet that one after another.

**Still open.** A `setup` that gets its process killed, or calls `_exit`, leaves no note for the next process. To count such deaths as those of a rule needs a trace of each load. A test expects the failure.

**An attack on the fix** found two more, each with a test that is expected to fail: a crash in a thread that `setup` starts restarts the nodes again and again; and a global's
destructor runs during a later load, so its crash is blamed on that run's `setup`. A stack overflow and a thrown string in `setup` failed the run, as they should.
