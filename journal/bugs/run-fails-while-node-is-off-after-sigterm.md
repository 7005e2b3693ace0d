# A clean shutdown of one machine failed a run

An independent test of the core found it in 0.2.0.

**How it showed.** A growing run failed for lack of memory while a node was off after SIGTERM. After a crash it waited.

**The cause.** The run gave up its claim on the memory of any node that left.

**The fix.** Only a drain lowers that claim.

**Tests.** The case `run_fails_while_node_is_off_after_sigterm`. Its run grows by 260 agents a step: with the first 200, only a forecast had outgrown two nodes, and no run ends on a forecast now.

**What it cost.** None.
