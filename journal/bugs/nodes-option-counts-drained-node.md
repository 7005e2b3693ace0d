# `--nodes` counted a drained node

An independent test of the core found it in 0.2.0.

**How it showed.** `submit --nodes 4` stepped on three nodes beside a drained one.

**The cause.** Admission counted all members.

**The fix.** It counts those that stay.

**Tests.** The case `nodes_option_counts_drained_node`.

**What it cost.** None.
