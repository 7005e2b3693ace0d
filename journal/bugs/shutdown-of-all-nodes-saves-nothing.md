# SIGTERM to all nodes saved nothing

An independent test of the core found it in 0.2.0.

**How it showed.** A run past step 300 began again at 0.

**The cause.** The nodes that could not be spared ended at once.

**The fix.** The run [saves first](sigterm-beside-old-run-repeats-steps.md).

**Tests.** `deadlines_test.cpp`. The case `shutdown_of_all_nodes_saves_nothing`.

**What it cost.** A shutdown takes one save longer.
