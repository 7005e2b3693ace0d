# Copying recorded rows outlasted a notice

An independent test at the system's limits found it in 0.4.0. A small run with rare saves had recorded more rows than a link carries in 25 s. A node got SIGTERM, its time ran out, and all steps since the last save were computed again, against P98.

**Cause.** Rows get their second copy only when a save ends their segment, and nothing asked for a save as they grew.

**Partly mended.** Nodes report their rows once those outweigh the state and 24 MiB. A save is then called for if it would take over 4 s to copy them, at the rate of the last such save. It is not paced, and the steps wait if the next is due before it has ended.

We did not copy rows as they are written. If the node with the second copy is the one that leaves, all must be copied again, in the same notice.

**Tests.** `TrackedSaves.AreCalledForByRowsThatWouldTakeSecondsToCopy`.

**Cost.** A run that records heavily saves more often, and has more segments. Its states take fewer bytes than its rows. It goes no faster than its links carry the rows, where it used to wait for them at the next save.

**What is left.** [The case](../../tests/cases/limits/sigterm_repeats_steps_of_recording_run.py) still rolls back, by 47 steps where it was 508. Its saves take 7 s, but the one under way at the notice took 19.
We infer that it shares the links with the hurried copies of all the leaving node's earlier segments. Those should wait until its region is safe.
A run with `--save-every` on disks with no room for checkpoints makes no such save. A run without it makes one every 10 s at most.
