# L20: Two lost machines take every state of an imported run

**How it showed.** Two machines of six lost their disks, from a cluster that `verify` called sound, and an imported run could never be exported again. It had only one save, or one other disk had been replaced earlier. An independent tester of the core found it.

**The cause.** A run's first save did not avoid the pairs of machines that held its import, and the first piece of both went to the first two. And lost copies of the save before the last were never made again.

**The fix.** The first save avoids the import's pairs, as each later one avoids those of the save before. Repairs keep them apart too. An imported run's save before the last gets its lost copies back.

**The test.** `ImportOnSixMachines` in `hopeless_gaps_test.cpp`.

**What it cost.** After the loss of a disk, up to twice the bytes of an imported run are copied.
