# N2: a finished run has no save to fall back on

**How it showed.** In the check of the promises, two machines were lost after a run had ended at step 353. The run was recomputed from step 10,
with the right bits. P18 promises that the loss of any two machines costs one more save at most.

**Cause.** `end_latest_run` let go of the save before the last, so that a finished run took the room of one save.

**Fix.** With four machines or more, a run that is done keeps that save, as one that is stopped does. It goes when its room is needed.
With fewer machines it would not outlive the loss of two, and local runs stay as small as they were.

**Tests.** `PreviousSave.OutlivesTheEnd*`, and `test_losing_both_holders_of_a_piece_after_the_end_goes_back_one_save`, which is `long`.
The simulation's check for files that are left over now allows the save that the record lists in this way.

## Earlier runs

**How it showed.** The check of the promises found both halves. A finished run that was not the latest was recomputed from its start (P18). And the save before a finished run's
last was still on the disks after another run had ended (P41).

**Cause.** Earlier runs gave that save up when a run with no save began an epoch, if the roster had settled by then. So a submission took it as a rule, but a resume did not, nor did a submission with `--nodes`
in a cluster's first seconds. The reason for the rule was that nothing tells the size of a first save. But an epoch forecasts it, from its first state on.

**Fix.** One rule, however a run became active. Earlier runs keep their saves while the disks could take two saves of the forecast size, and as much again as those saves take. That is looked at with an epoch's
first state, and then every second. The margin is for what has no forecast: an import that does not fit would have had less than twice the room without them, too little for it and one save.
They also go if the record would otherwise refuse a submission or a save. So a run takes the room of two saves at most, beside its kept steps, and `halo forget` frees both.

**Tests.** `PreviousSave.OutlivesTheEnd*`, `OfAnEarlierRunMakesWay*`, `ThoseOfEarlierRuns*`, and `test_losing_both_holders_of_an_earlier_runs_piece_goes_back_one_save`, which is `long`.
The first of them had required the save to go with the next submission, which was the bug.

**Cost.** On roomy disks every finished run takes the room of two saves. A first save [waits for that room](n5-first-save-and-room.md).
Where the disks are short, all earlier runs give way at once, and P18 does not hold for them.

## Room for drains and repairs

**How it showed.** An independent tester of the last fix finished eight runs on five small disks, and drained three nodes in turn. The third drain never returned, not even at its `--timeout`,
and gave no reason. With the three machines lost instead, runs stayed at one copy. The disks had room for all that must be kept.

**Cause.** The saves before the last made way only for an active run. And a drain counted as under way for as long as copies were lacking, even if every try to make them failed.

**Fix.** If a repair fails, no disk would take the copy, and some only for lack of room, those saves go. So they do if a recomputed state finds no room. A run keeps its own while part of
its last save has no copy, and the active run's goes last. The third copy of a model or a chapter is not worth them. A drain whose copies have failed at the latest try gives that failure,
and is no longer under way.

**Tests.** `PreviousSaveOnFullDisks.*`, all four of which failed before. No test shows the case of a recomputed state.

**Cost.** All earlier runs give way at once, and P18 does not hold for them. `halo drain --timeout` can end while a later try is about to succeed; the node goes on leaving.

## Replaced machines

**How it showed.** The author of the last fix found it by reading, and then forced it: after three of four machines were replaced in turn, a finished run had two of that save's four pieces. So P18 lapsed for a run at rest.

**Cause.** A drain moved only what must be kept.

**Fix.** The repairer also copies a leaver's pieces of the save before the last, after all else, and to other pairs of machines than the last save's. The drain waits for one try of each piece.
A failure holds nothing up, and takes no room from other runs.

**Tests.** `PreviousSave.OutlivesTheReplacementOfMachines`, which now also tries every pair of machines, and `HoldsUpNoDrainIfItCannotBeMoved`.

**Cost.** A drain moves up to twice the bytes. These copies are not read back, as those of the last save are. Copies of that save that are lost with a machine are still not made again.

## What remains

**How it showed.** An independent tester of the fix drained one of four machines, and then added its replacement. Both saves of a finished run then had a piece on the same pair, whose loss
recomputed the run from step 0, with the right bits. So it was after shrinking seven or eight machines to four. Adding first and draining then left no such pair.

**Cause.** If every place is a partner in the other save, `place_apart` takes any, and the surviving copy never moves. Nothing parts the pairs later, not even when a machine joins.

**Not fixed.** The repairer would have to take a shared pair for a shortfall, and move both copies if need be. That has not been tried.
`PreviousSave.IsOnOtherPairsAgainOnceADrainedMachineOfFourIsReplaced` is expected to fail.

Nor does a run without an import get back the copies of its save before the last that were lost with a disk. Until it saves again, the loss of two more machines can then have it recomputed from a kept step or its start.
That costs only time, and no fix has been tried. `PreviousSave.GetsBackTheCopiesThatWereLostWithADisk` is expected to fail.
