# A step was called durable while only memory listed it

An independent test of mixed storage found it. 0.2.0 has it too.

**How it showed.** The keepers were on tmpfs, and both machines with disks died during a commit. A client was told "2 machines, disk, durable" and `done`. After a power cut the run went back to step 0.

**The cause.** A step was told once two machines of any kind had its metadata file.

**The fix.** The file's copies are counted as a shard's are: for steps, submissions, stops, `forget` and drains. Where two members might not be as durable as the event says, the step is committed as `awaits_disks`, and a second commit ends that once the disks have the file.

**What lost.** With no note in the metadata, each new coordinator would have to count again. It could then show no finished run while one of two disks was away.

**Tests.** Two tests of `MixedStorage`, and the simulator holds each event against the metadata files on the disks. The case could only end in a loss or fail to set up, so it now also passes when a step that only memory lists is withheld.

**What it cost.** One more commit for each step on mixed storage. If a disk dies between the two, the step is not told until that disk or another is there, even with `--allow-memory`.
