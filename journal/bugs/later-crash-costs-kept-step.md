# A crash in a later step cost a kept step

An independent test of the core found it in 0.2.0.

**How it showed.** A rule crashed in step 26, and the kept step 20 was never saved.

**The cause.** The second try also stepped past the unfinished save. Crashes on two nodes in one try left no second.

**The fix.** After a crash, the saves before its step end before that step is allowed. Crashes are counted by epochs.

**Tests.** The case `later_crash_costs_kept_step`.

**What it cost.** A model that crashes on several nodes at once gets a second try.
