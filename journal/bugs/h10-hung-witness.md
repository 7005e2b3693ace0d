# H10: a witness noticed a hung disk later than its vault

**How it showed.** A `long` test of `test_lost_disks.py` failed about one time in seven. On four machines one disk hangs, the test waits until the node says so,
and then another machine is lost. The run waited for that disk or an operator. The project's own runs of that test found it.

**The cause.** The vault and the witness each count 30 s from an operation of their own. The vault begins one every 10 s. The witness writes at a commit, and else every 30 s,
and a hung save holds commits up. So the node could keep its seat for 30 s after it had said that its disk hangs, and two of four witnesses are no quorum.

**The fix.** The node tells its keeper how long the vault has been waiting. After each 5 s of that the witness tries the disk itself. When the vault reaches 30 s, and the witness's own
write has been waiting for 5 s, it tells the steward at once.

**The test.** `HungDisk` lets the disk hang at ten moments of the witness's period, and kills another node half a second after the first has noticed. Seven of the ten failed before.

**What it costs.** One small synced write for each 5 s in which the vault's disk ends no operation. Nothing while it works.

**Options that lost.** The vault's word alone would unseat a witness that can write, if only the vault's folder or queue is stuck, and two such of three would stop the cluster.
A shorter period for the witness only narrows the gap, and costs writes for ever.

A second machine that is lost before the hang is noticed, which takes up to 40 s, is two faults at once, and needs five machines.
