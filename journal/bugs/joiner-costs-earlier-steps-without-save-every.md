# A run with default saves stored nothing before a join

An independent test of the core found it in 0.2.0.

**How it showed.** A joiner died a second after it came, and the run went back to step 0.

**The cause.** Such a run was thought to save often enough, which it does only after a fault.

**The fix.** See [a joiner that fails](failed-joiner-costs-earlier-steps.md).

**Tests.** `kept_work_test.cpp`. The case `joiner_costs_earlier_steps_without_save_every`.

**What it cost.** One save before each join.
