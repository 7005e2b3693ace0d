# A run was lost with its metadata files

The manual of 0.2.0 admitted it.

**How it showed.** With the voters' metadata and every metadata file of a run gone, its saved steps lay on the disks, and no command could read them.

**The cause.** Only the metadata said what run a step was of.

**The fix.** Each saved step's manifest has a *sketch* of the run: its metadata as of that step. The recent history is in it only as the name and outline of a log segment that nobody has, so it is recomputed and checked as any lost history is. The coordinator merges the latest sketch as a history of its own, and a metadata file that returns wins over it.

**What failed.** The first version rebuilt a run as soon as every known node was there. Two tests of split clusters refuted it: a node that joined the other side may have a later metadata file. It now takes an operator's `recover`.
A second copy of the metadata file on each node would have passed the case, but not helped a disk that holds shards and never took the file.

**Tests.** `run_sketch_test.cpp`, and the case.

**What it cost.** About a kilobyte more in each manifest. A run has no sketch before its first saved step, or if an earlier release saved all its steps. A rebuilt run lacks the quantiles of its times, and a stop that came after its last step, which a client's `known.toml` may then ask an operator to give up.
