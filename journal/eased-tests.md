# Which tests were eased since 1c83617

**The problem.** [The earlier reviews](fault-test-review.md) each read a part of the work, and nobody had read its sum, which is commit 3a68d03, or the fixes after it.
So someone who had written none of it read every line of `tests`, `scripts` and `.ci` that was changed or removed from 1c83617 to cc04b9d, and the changes to tests that were
added in between. The tests of the balancer and of the stepper are left out here. Strict forms were run against the engine of cc04b9d.

## Milder, and put back

| Change | What went unchecked | Now |
| --- | --- | --- |
| The encores with lasting faults slowed the processors *in place of* delaying frames | A node that keeps restarting, or a link that drops large packets, while frames are a second late | Both are played. Seeds 1 to 600 and those that once failed pass, but for 333, below |
| The simulation's operator waited for each newcomer before it drained anything | A drain beside a machine that has been started and has not joined | It drains at once. It only keeps the last machine that such a newcomer knows, since nobody has the newcomer's address. Of 2,000 schedules one fails, for another reason, below. Without that exception 1,000 pass too |
| The clients of `test_draining.py` were given every address again, and so no longer had to find the cluster by its files | That was left only at the end of one test | Both are checked, after each drain |
| `FailingReads` and `HiddenCopies` had an I/O error only for listings | A disk on which listings and reads both fail | Back as a case of its own |
| `DamagedCopies.ARunGoesOn…` became a quarter as long, in the commit that mended its bug | Saves that are far apart | Back |
| `run.json` was dropped from the files that may not be read | That such a run is left alone | Back |

## Milder, and not put back

| Change | Why |
| --- | --- |
| After a loss each survivor had to keep 40% of its space, and then nothing bounded that | **The engine fails the old limit.** The least is 60%, 37%, 28% and 12% on 8, 27, 64 and 1,000 nodes. That slows one restore and loses nothing. Those figures are now the limits |
| A region's slack must be 0.3 steps, and not 2 | Shells are gone. It is a matter of speed |
| The simulation's operator forgets the uploads that outlive their branch | That is [N1](bugs/n1-interrupted-uploads-stay.md), which is open. Without it seeds 46 and 82 of the first 100 leave files |
| An import into a model that declares things in another order need not continue its source | Its ids are salted, with a warning, as [files.md](../docs/files.md) says. The fix of W3 made it so |
| `simulation_with_bounded_saves` runs under the address sanitizer only with `--long` | It is newer than 1c83617, always runs without the sanitizer, and takes over five minutes with it. The sanitizer still sees 60 schedules with streamed saves, and 13 bounded ones twice |

## As strict

| Change | Why |
| --- | --- |
| Links are mended where no witness reaches most witnesses | No promise covers a cluster without a quorum, and every node must first say that it waits. Without it only seed 600000053 of 100 fails, and rightly waits |
| `Vault.AHurriedSaveOnManyThreads…` was removed | `StreamedSave.AHurriedOneOnManyThreads…` makes the same comparison |
| `RunIds.OnlyAnIdThatThisRecordGaveOut…` was removed | Nothing is deleted for being absent from the record any more. `Branches`, `InheritedUpload` and `test_files_without_an_entry…` test what replaced that |
| `PreviousSave.IsKept…` has smaller disks | The assertions are the same, and the old sizes pass too |
| `halo plan` asks for 1.7 to 1.85 times the state, and saves are 40 costs apart | The range is narrower, and the upper limit of two minutes is the same |
| Two pinned digests; the tests of loosened arithmetic and of `0.0 - n`; a solver's contrast of 10^15 | Each follows a fix, and asks for the right result where it had accepted a refusal or a difference |
| The audits of the record are off for seeds that lose it; a keeper may stand in for a worker | The first concerns only new seeds. The second replaces an error of the test itself |

## What the new seeds found

- **Seed 333: the auditor was wrong.** It held that a cluster's first record inherits no upload. But that record may have been committed to a store that was then lost,
  and may live on there. The auditor now allows that after a new founding, for just the uploads that the record calls inherited.
- **Seed 900001429 is a small case of N1,** and has since been mended. The first commit was lost with a lease, and the coordinator took the empty store for a new one. So it called an upload inherited
  that need not be. No file stayed.
- **Seed 953800348 did not end** at cc04b9d. A machine that had been drained, wiped and used again got back a disk from the time of the drain, with the file `drained`. So it left
  service unasked, and the operator's next drain was refused for lack of machines. Nothing was lost. 3,599 other new schedules passed.

## The changes that came with the last fixes

They were read in the same way, up to f0293d0, and none is milder. Where a fix changes what is right, the test asks for the new result as exactly as it did for the old.
One thing is less covered: the clients of the attacks on the record now forget what they know before each command, so that a stale side still takes commands.
Clients that remember are left to `TwoSides`, `test_two_sides.py` and the simulation's odd seeds.

One later change is milder. `test_one_entry_among_damaged_ones…` pauses its watcher while its run is missing. A watcher that is awake now tells the cluster that it is behind, and
the cluster then waits, although `recover` has named the machine that has the run. That is the cost of [L4's fix](bugs/l4-recover-beside-living-machines.md); this test no longer shows the old behaviour with a live watcher.

## From e8c394ef to aafa021b

None is milder. These were read, and not run, by someone who wrote none of them. The fault tests are in [fault-test-review.md](fault-test-review.md).

| Change | Verdict |
| --- | --- |
| W42's expected failure is a plain test | Stricter: it wants the reference's result, and no longer accepts a refusal |
| `rare_change_in_a_helper` must equal the reference, where it had to be refused | Stricter. The new `rare_draw_by_type` takes its place in the test of that refusal, with the same message |
| Three cases of two draws have moved to `test_operands_with_effects_have_one_order` | The same steps and the same comparison |
| `lane_operations` and `tangles` are also compared with `is_plain=true` | As strict. The reference now computes on one lane, so this keeps plain numbers as the oracle |
| The pinned stamp of the ABI | Changed on purpose |
| The recipes for other programs' files are read from `import.md` | The page was split. The assertions are the same |
