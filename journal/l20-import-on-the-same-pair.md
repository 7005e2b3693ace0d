# L20: Two lost machines take every state of an imported run

**How it showed.** Two machines of six lost their disks, from a cluster that `verify` called sound, and an imported run could never be exported again. It had only one save, or one other disk had been replaced earlier. An independent tester of the core found it.

**The cause.** A run's first save did not avoid the pairs of machines that held its import, and the first piece of both went to the first two. And lost copies of the save before the last were never made again.

**The fix.** Each save avoids the pairs of the save before, and then those of the import if that leaves a place. Repairs keep them apart too. An imported run's save before the last gets its lost copies back.

**The test.** `ImportOnSixMachines` in `hopeless_gaps_test.cpp`.

**What it cost.** After the loss of a disk, up to twice the bytes of an imported run are copied. A plan for a save names the import's pairs.

**A first form** had only the first save avoid the import. A second tester found that every other save then went back to that pair, which is fatal once the save before the last has made way, and that an epoch which began at a waypoint did not avoid it at all.

**What remains.** Four machines have six pairs, and two saves need them all. So there, or if the import is large enough to lie on many pairs, a save shares a pair with the import, and only the save before the last guards it.
Putting the import first would make each loss of two machines a recomputing from the start, against P18, and would not help a large import. Nor does an epoch learn that a repair has moved the import.
`OnFourMachinesALaterSaveSharesNoPairWithTheImport` is expected to fail.
