# A checkpoint that fails is dropped

**The problem.** A run with `--save-every` stores unannounced checkpoints, so that a fault costs less. One that failed ended the epoch, and so cost the very steps that it was to keep.
To stop that from repeating, the next epoch stored none. [Two fixes](bugs/failed-save-ends-all-checkpoints.md) added a rest that grew fourfold, a look at quotas, and an exception for disks that showed room.
On such disks there was still no checkpoint until the next fault, which then cost every step since.

**The design.** The plan says that a save may be dropped. A node whose part fails reports that as its part, and steps on. When all parts are in, the coordinator logs the failure, has the
shards deleted, and plans the next checkpoint as usual. While the disks lack room for four saves it stores none, and looks at them each second.

| What had to be handled | How |
| --- | --- |
| Blocks wait until their chunks are freed, and a failed save frees none | `DroppableSave` frees them all, and tells of the failure once the last has come |
| A save also ends a segment of recorded rows, which exist nowhere else | The segment is stored and listed without the state. If the *segment* fails, the epoch still ends, but the last checkpoint stays |
| A halt needs its state | That checkpoint may not be dropped |
| Newcomers wait for a checkpoint, and may bring the disk that is needed | They waited for a try, and not for its success. [That broke P62](bugs/joiner-does-not-await-its-checkpoint.md) |
| An order to delete spares all that began after its moment | The moment moves on to the dropped checkpoint |

**A wrong guess.** We expected the flag "store no checkpoints" to go altogether. But disks may show room and yet hold only one more state. The announced step then fails until the checkpoint is given up,
and on its way back the run would store another, for ever. So one flag is left, with no timer: after a checkpoint has given way on such disks, none is stored until a step is announced or another kind of fault comes.
The old flag had also hidden a weak test of the room. It went by the forecast of a save's size, which in `PreviousSave.MakesWayWhenTheDisksFillUp` is so low that disks with room for one state passed it.
It now goes by the last stored state too.

**A bug that it made.** An ordinary save calls itself busy even after it has ended, and that had covered the wait for a recording's segment. The droppable one does not.
So a checkpoint whose rows took over 30 s longer than its state was taken for a deadlock, and rolled back. Seed 100120920083 showed it. A joint save is now busy until both parts are stored.

**What it costs.** A failed checkpoint used to start the search for a node that spoils saves. Now only a failed announced step does, so such a node can cost the steps since the last
checkpoint that was stored. A failing disk is still avoided at once, and calls that go unanswered still have the links tested.
Ending the epoch after a few dropped checkpoints in a row was weighed. It would bring back the run that never reaches its announced step.

**Figures.** In the simulator, disks that are full for two minutes, twice, cost no rollback, where each time cost one. Disks that refuse every shard for eight minutes cost none, and the checkpoints then resume.
The change deletes the rest, its two members and `forgets_failed_save`, about 25 lines, and adds about 130. So it is not the 40 lines fewer that we had estimated.

**The simulator's own faults hardly reach this:** 340 fresh schedules dropped no checkpoint. So a scratch build failed a fifth of all parts of checkpoints. Of 290 schedules with joins, drains, recordings and little memory,
about 70 dropped 349 checkpoints, and every audit of results, rows and disks passed. One was slower than its bound, which allowed nothing for those failures; it passes without them.
