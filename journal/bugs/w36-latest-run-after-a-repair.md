# W36: after a repair of the record, an earlier run was the latest

An independent tester of the operator's tools found it on real processes. Two of four machines were down while the others took orders. Then those were down, `recover` was given, and they returned. No saved step was lost.

**How it showed.** The recovered side took a run, and restarted. The named machines returned with an older active run, which stopped it and became the latest.

**The cause.** The user's new runs were known only by the present branch, and each restart begins another. Then the counts of two unrelated lines were compared.

**The fix.** Activations begin at 2^20 times the store's generation, which `recover` raises by 1,000, or above a later generation that a client has told of (`make_latest` in `cluster/run_ids.hpp`).
`TwoSides.ARunThatWasBegunAfterTheOperatorsWordGoesOnAlsoIfTheNodesHaveRestartedSince` shows it.

**What it costs.** A few bytes for each run, and no new field.

## Again

**How it showed.** An independent tester of that fix put the witnesses back to a snapshot, so that they founded the lost generation's number again. `recover` founds none on a cluster that works, and the earlier run won.
The fix's developer had noted another case: an earlier run that returned as active became the latest if the later one was done, since an active run must be the record's last. The tester reached that with a run that [W35's fix](w35-dropped-resume.md) had made active again.

**The fix.** A record that gives up a run, a step or an order counts activations from the next generation (`RunSearch::advance`). A run that returns as active is stopped if one that has ended was begun on the present branch
(`leave_one_active`). A later generation counted too at first. That was undone: another independent tester had it stop a run that was at work, for an earlier one that a recovered side had finished.
`RecordMerge.NorIsItStoppedForAnEarlierOneOfARecoveredSide` shows that.

**Tests.** `TwoSides.AlsoIfTheDisksHaveGoneBackAndFoundedTheSameGenerationAgain` and `RecordMerge.AnActiveRunThatReturnsDoesNotDisplaceALaterOneThatIsDone`.

**What it costs.** Such a run went on by itself, and now needs `halo resume --run N`.

## Where nothing orders the runs

**How it showed.** The developer of those fixes noted two cases that they left. If two sides take runs at the same time, or all disks go back and no client tells of it, the latest run could be the earlier.
So could an earlier run that returned as active, if the cluster had restarted since the later one ended. Commands without `--run` then read or stopped the wrong run, and said nothing.

**The cause.** A generation is no clock, and no choice can be right. Let each side of a partition take one run. Nothing passes between them, so the two records are the same whichever submission came first.

**The fix.** The repair still chooses which run goes on, but no longer passes that choice off as the user's. Each submission or resume takes a *turn*, and notes the turns that its record knew of (`cluster/run_order.hpp`).
If another run than the last has a turn that none has noted, the repair names it as the last run's rival. Commands without `--run` are then refused, as after [a repeated submission](../../docs/commands.md#repeating-a-command),
until a run is submitted, also again, or one at rest is resumed, or forgetting runs leaves no doubt. Only a repair raises such a doubt, and a record that was merely lost or stale has none. Nor has the folder of a local run, which holds one run.

**Tests.** `TwoSides.IfBothHaveTakenRunsCommandsMustNameTheirRunUntilTheNextIsBegun`, `RecordMerge.OfTwoSidesThatBothTakeRunsNeitherRunPassesForTheLatest` and the two after it.
They replace a test which demanded that the later run go on, and which no system can pass together with its mirror image.

**What it costs.**

- Commands must also name their run where the repair chose rightly, as when the named machines were truly off: their record looks the same.
- Four fields in the record and one in a run's status. A run has some 16 bytes more for each branch that it notes, up to 16 branches, and more only just after such a repair.
- A run that is followed by 16 restarts with submissions, of which the runs are all forgotten or resumed, may be taken for a rival at a repair.
- The run that is stopped for another may still be the later. It says why, and keeps its steps.
- Runs that were last begun by a version with branches but no turns raise a doubt only [in some cases](#what-remains). For those of 1c83617, see [U4](u3-u4-forgotten-before-an-upgrade.md#runs-with-no-order).

| Option that lost | Why |
| --- | --- |
| Order the runs by the machines' clocks | A wrong clock would give the same wrong answer, with no warning |
| Refuse after every repair | A record that was only lost or stale knows its latest run |

## Commands and runs that took no turn

**How it showed.** An independent tester of that fix found two holes, on real processes. One side finished a new run after `recover`. On the other the user then repeated the submission of the last run, or, with 227b633 on both sides, submitted a third.
When the sides had met, commands without `--run` read the recovered side's run, and said nothing.

**The cause.** Repeating the last run's submission committed nothing, and nor did resuming an active run. And 227b633 noted no turns.

**The fix.** Both commands now take a turn (`Reception::awaits_turn` and `Reception::resume`). For runs without turns the activations tell: on one line no two kept runs have the same.
If two have, from different branches, and the last run has no turn either, it gets a rival (`rival_without_turn`).

**Tests.** `TwoSides.AlsoIfOneHasOnlyRepeatedTheSubmissionOfItsLastRun`, `TwoSides.OrHasOnlyResumedARunThatWasActive` and `RecordMerge.NorIfAVersionThatNotedNoTurnsGaveTwoRunsTheSameActivation`.
`RecordMerge.ALostOrStaleRecordOfSuchAVersionKnowsItsLatestRun` guards against false refusals.

**What it costs.**

- A commit for each such command. A repeated submission waits up to a second for it to reach two disks. After that it is answered anyway, and its turn is lost if the commit is.
  It takes no turn while a disk is full: a tester showed that such a commit kept a cluster with full disks from answering at all (`RepeatedSubmission.IsAnsweredWhileAllDisksAreFull`).
- If the sides met under 227b633 and no run has been begun or resumed since the upgrade, a later repair may ask for `--run` although the user had submitted another run.

### What remains

Runs without turns raise no doubt if their activations differ: when a side has resumed or forgotten the run that would tie, or when the repair renumbers it because it was begun on the present branch.
`RecordMerge.NorIfAVersionThatNotedNoTurnsTookThem` is expected to fail for unequal activations.

No rule on the runs alone closes that. Let one side submit C, and the other submit B and resume it. Their entries are those of one line that took C, restarted, and took B.
Refusing whenever such runs are of different branches would therefore refuse in clusters that never split, after any restart and a lost record.

The same tester found the mirror image. A run that 227b633 begins while an upgrade is undone notes no turn. So after the next upgrade, a rebuilt record takes the run before it for a rival, and asks for `--run` until the next submission.
`RecordMerge.ARunThatWasBegunWhileAnUpgradeWasUndoneIsTheLatestOfARebuiltRecord` is expected to fail. Letting the higher activation settle it would turn that refusal into a wrong answer where the sides were split.
Giving such a run a turn at the upgrade might close it, and has not been tried.

**A full disk.** One full disk is enough to keep a repeated submission from taking its turn, although the others could commit it, and the wrong answer is then back. The last check of the promises found that.
The turn should be left out only if too many witnesses are full for a commit. That has not been tried. `TwoSides.AlsoIfOneDiskOfThatSideWasNearlyFull` is expected to fail.
