# L20: Two lost machines take every state of an imported run

**How it showed.** Two machines of six lost their disks, from a cluster that `verify` called sound, and an imported run could never be exported again. It had only one save, or one other disk had been replaced earlier. An independent tester of the core found it.

**The cause.** A run's first save did not avoid the pairs of machines that held its import, and the first piece of both went to the first two. And lost copies of the save before the last were never made again.

**The fix.** Each save avoids the pairs of the save before, and then those of the import if that leaves a place. Repairs keep them apart too. An imported run's save before the last gets its lost copies back.

**The test.** `ImportOnSixMachines` in `unrecomputable_saves_test.cpp`.

**What it cost.** After the loss of a disk, up to twice the bytes of an imported run are copied. A plan for a save names the import's pairs.

**A first form** had only the first save avoid the import. A second tester found that every other save then went back to that pair, which is fatal once the save before the last has made way, and that an epoch which began at a waypoint did not avoid it at all.

**A third copy.** Four machines have six pairs, and two saves need them all. A large import lies on many pairs. And the same tester showed that a repair on three machines packs all states on the same pairs, for good.
So with four machines or more, a piece of an import gets a third copy if its two machines also hold a piece of the last save, and one of the save before it if that is whole: `ImportOnFourMachines`. That costs up to one more copy of the import.

**What remains.** That copy is made only if the disks have room for it beside two saves, and only after the save that calls for it. Taking the room regardless would fail runs that fit.
`OutlivesAnyTwoWhileTheDisksAreFull` is expected to fail.

**A fault of the fix.** On full disks the copy of the save before the last was tried every 5 s for ever. It is no longer tried where no disk has room: `FullDisksAreNotAskedAgainAndAgain...`.
