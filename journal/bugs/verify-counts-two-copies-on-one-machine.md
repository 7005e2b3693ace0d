# `verify` counted two copies on one machine

An independent test of the core found it in 0.2.0.

**How it showed.** It passed a step of `--copies 3` that was on two machines.

**The cause.** It compared the number of copies.

**The fix.** On a cluster it counts machines too. See [what fails together](../what-fails-together.md).

**Tests.** The case `verify_counts_two_copies_on_one_machine`.

**What it cost.** None.
