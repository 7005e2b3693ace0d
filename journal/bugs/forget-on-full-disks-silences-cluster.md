# `forget` on full disks silenced the cluster

An independent test of the core found it in 0.2.0.

**How it showed.** Other programs had filled all disks. After a `forget`, `export` and `status` failed too, and advised `recover`.

**The cause.** Voters that cannot sync a commit fall silent.

**The fix.** `forget`, `resume` and `submit` begin no commit while most voters are full, and say what to do.

**Tests.** The case `forget_on_full_disks_silences_cluster`.

**What it cost.** They still need a few free megabytes: nothing is reserved for the voters.
