# Can the checks fail?

A check that has never failed may be unable to. `tests/planted/` holds bugs as patches: 13 at first, and [19 since f35a664](#with-entries).
`tests/planted/plant.py SCRATCH` builds the engine once with each, and runs three kinds of check on it: the unit
tests of five layers, 300 simulated schedules, and 24 faults on real processes
([the independent check](independent-check.md)). A build with no patch passed all three.

The table names the first unit test that failed, and the schedules that failed. It was made on one day's code,
on a very busy machine, and each cell is one try.

| Bug | Unit tests | Simulation | Real processes |
| --- | --- | --- | --- |
| 1. Announcing after one copy, and saying two | `Joining.AReaderCountsTheCopies…` | 298 | `announced_steps_are_on_two_disks` |
| 2. No sync of a piece | `VaultFault.NoClaimIsFalse…` | 300 | `announced_steps_are_on_two_disks` |
| 3. Accepting an old epoch | `Stepper.IgnoresAFrameOfAnotherEpoch` | **missed** | **missed** |
| 4. Stepping on a missing halo | `Stepper.StallsRatherThanStep…` | 41 | missed at first; now `same_bits` |
| 5. A stale delta base after a rollback | `AwkwardStates.EqualTheReference…` | 106 | `same_bits`, and five more |
| 6. A migrant dropped in a hand-over | `…WhileRandomLayoutsChange` | 40 | `every_run_finishes` |
| 7. A migrant doubled | The same | 40 | `every_run_finishes` |
| 8. Trusting an old disk | `Quorum.AnyTwoShare…` | 1 | missed at first; now `no_answer_is_stale` |
| 9. The real disk does not sync | `DiskContract.ReadsWhatWasWritten` | cannot see it | `announced_steps_are_on_two_disks` |
| a. Announcing before the witnesses have the record | missed | 300 | `no_answer_is_stale`, and four more |
| b. A deposed coordinator commits | missed at first; now `Registry.ACoordinatorThat…` | **missed** | **missed** |
| c. Trusting a damaged piece | `VaultFault.EachCorruption…` | 12 | `every_run_finishes` |
| d. Deleting a step that is kept | `Runs.OnlyTheLastAndTheKept…` | 70 | `a_whole_cluster_can_read_its_saves` |

Every bug is now caught by something, and no kind of check catches all.

## Again, on later commits

All 13 were planted again in commit c4794f7, and all were caught. To save time only the unit tests nearest to the bugs were
run, with the same 300 schedules, and the last four bugs were not tried on real processes. The build with no patch passed.

| Bug | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | a | b | c | d |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A unit test failed | yes | yes | yes | yes | yes | yes | yes | yes | yes | no | yes | yes | yes |
| Schedules that failed | 299 | 300 | 0 | 43 | 96 | 35 | 35 | 1 | 0 | 300 | 1 | 9 | 71 |
| Real processes broke a promise | yes | yes | no | yes | yes | yes | yes | yes | yes | not run | not run | not run | not run |

## After the faster engine

All 13 were caught again in 7b4f214, this time with every check on every bug. The build with no patch passed.

| Bug | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | a | b | c | d |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A unit test failed | yes | yes | yes | yes | yes | yes | yes | yes | yes | no | yes | yes | yes |
| Schedules that failed | 298 | 300 | 0 | 52 | 123 | 42 | 42 | 1 | 0 | 300 | 0 | 54 | 70 |
| Real processes broke a promise | yes | yes | no | yes | yes | yes | yes | yes | yes | yes | no | yes | yes |

On the engine of 06bede6 all 13 were caught once more, and the build with no patch passed. Bug b now failed 2 schedules too. The
campaign for bug d was stopped before it ended; a unit test and 74 schedules had caught it.

## With entries

There are now 19. All were caught in f35a664, and the build with no patch passed. Bugs p, q and r are in [the entries](entries.md): a step announced before its entry
is synced, deletion for the record's silence, and a run id used again. The 300 schedules and the 24 faults lose no record, so it is the unit tests that catch q and r.

| Bug | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | a | b | c | d | e | f | g | p | q | r |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A unit test failed | yes | yes | yes | yes | yes | yes | yes | yes | yes | no | yes | yes | yes | yes | yes | yes | yes | yes | yes |
| Schedules that failed | 299 | 300 | 0 | 83 | 124 | 45 | 45 | 0 | 0 | 300 | 0 | 76 | 74 | 10 | 15 | 47 | 281 | 1 | 0 |
| Real processes broke a promise | yes | yes | no | no | yes | yes | yes | yes | yes | no | no | yes | yes | no | no | yes | no | no | no |

The real processes no longer caught bugs 4 and a. For a, the entries may now repair what the bug loses; we did not look into either.

## At 3edceea

All 19 were caught. The machine was too busy for `plant.py`, so we ran only the unit tests nearest to each bug, and seeds 1 to 100 of the simulation for as many as there was time. A dash was not run,
and **none was tried on real processes.** With no patch, the tests that caught them passed, and so did the 100 schedules. Patches 3, d and e got new lines of context, and make the same changes.

| Bug | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | a | b | c | d | e | f | g | p | q | r |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A unit test failed | yes | yes | yes | yes | yes | yes | yes | yes | yes | no | yes | yes | yes | yes | yes | yes | yes | yes | yes |
| Schedules that failed | 98 | 100 | 0 of 20 | 29 | 38 | 18 | 18 | - | - | 20 of 20 | - | - | 28 | 5 | - | - | - | - | - |

The 100 schedules for bug 3 were ended unfinished after 400 s. Bug 5 fails `AwkwardStates` only after other tests have run in the same process, so under `ctest` it is the simulation that must catch it.
`plant.py` gives each program 1,200 s. The tests of `cluster_test` took about 1,750 s in all on a busy machine, where the build with no patch would therefore fail.

## At 29530025

All 19 apply, compile and are caught: a and 5 by the simulation (4 of 4 schedules, and 8 of 16), and the others by the unit tests nearest to them. With no patch those tests and schedules pass.
**None was tried on real processes.** Patch 1 has a new line of context, and patch a calls `read_revision`, which has replaced `check_generation` and syncs nothing either.

## At 2a723ab8

These had not been built on the slots together with the reconciler. All are caught, by tests that were there. Only the nearest tests were run, and **none was tried on real processes.**
With no patch the tests of the cluster and the stepper below passed, and so did the 10 schedules.

| Bug | Caught by |
| --- | --- |
| 3 | `Stepper.IgnoresAFrameOfAnotherEpoch` |
| 4 | That, and `Stepper.StallsRatherThanStepOnAMissingFrame` |
| 5 | 2 of the first 10 schedules |
| d | `Runs.OnlyTheLastAndTheKeptSavesStayOnDisk`, and four of `Manifests` |
| s, a manifest on one disk; v, manifests not repaired | `Manifests.AreOnEveryDiskThatHasTheFirstShard` |
| s, a hop that stays anchored | The audit, in `search_test` |
| t, removals not told; u, stand-ins not read | Three of `DrainedCopies` |

## At aafa021b

All 32 apply, compile and are caught, by tests that were there. With no patch each of those tests passes, and so do the eight schedules. Only the nearest check was run, up to its first failure:
**none was tried on real processes or tissues**, and `plant.py` was not used. The files that a patch touches were compiled with `-O0` or `-O1`, and linked ahead of the release build's libraries.

| Bug | Caught by |
| --- | --- |
| 1-one-copy | `Joining.AReaderCountsTheCopiesOfANodeThatIsBeingDrained` |
| 2-no-fsync | `CheckpointStoreFault.NoClaimIsFalseUnderRandomFaults` |
| 3-old-epoch | `Stepper.IgnoresAFrameOfAnotherEpoch` |
| 4-missing-halo | `Stepper.StallsRatherThanStepOnAMissingFrame` |
| 5-stale-delta-base | 2 of schedules 1 to 8 |
| 6-dropped-migrant | `Medley/AwkwardStates.EqualTheReferenceWhileRandomLayoutsChange/mixed_walls` |
| 7-doubled-migrant | `Medley/AwkwardStates.EqualTheReferenceWhileRandomLayoutsChange/mixed_walls`, by an audit or an assertion of the engine |
| 8-trusted-old-disk | `Quorum.AnyTwoShareASeatedVoterOrTwoOfAnyKind` |
| 9-no-real-fsync | `DiskContract/1.ReadsWhatWasWritten` |
| a-unpersisted-metadata | 8 of schedules 1 to 8 |
| b-deposed-coordinator | `Registry.ACoordinatorThatHasNotHeardOfItsSuccessorChangesNothing` |
| c-damaged-shard | `CheckpointStoreFault.EachCorruptionIsNoticedReadAroundAndRepaired` |
| d-deleted-kept-step | `Runs.OnlyTheLastAndTheKeptSavesStayOnDisk` |
| e-overwritten-import | `CheckpointStoreFault.AConfirmedFileNeverChanges` |
| f-model-not-stored-again | `Admission.NoStepIsSavedWhileTheModelIsOnNoDisk` |
| g-short-reach | `Stepper.BlocksAtDifferentStepsEqualTheReference`, by an audit or an assertion of the engine |
| h-slot-not-vacant | `Stepper.RulesThatLookFartherThanUsualEqualTheReference`, by an audit or an assertion of the engine |
| i-migrant-unseen | `Stepper.AgentsThatTakeEachOthersSlotsEqualTheReference` |
| j-message-to-old-owner | `Stepper.ThreadsWithSeveralHomesEqualTheReference` |
| k-ghosts-by-old-cut | `Stepper.AgentsThatTakeEachOthersSlotsEqualTheReference`, by an audit or an assertion of the engine |
| l-boundary-without-skin | `AnchoredAgents.ThatCreepIntoRangeAcrossAFaceArePaired`, by an audit or an assertion of the engine |
| m-swollen-stays-anchored | `In/Searches.GiveWhatALoopOverAllAgentsDoes/fixed_point_0`, by an audit or an assertion of the engine |
| n-strayed-stays-anchored | `AnchoredAgents.ThatCreepStraightAtEachOtherArePaired`, by an audit or an assertion of the engine |
| o-link-into-taken-page | `Sorting.ALinkIntoAPageThatArrivalsHaveJustTakenIsForgotten` |
| p-metadata-file-not-awaited | 7 of schedules 1 to 8 |
| q-deleted-for-silence | `MetadataFiles.StaleMetadataDeletesNoLaterSaveEvenWithoutThem` |
| r-run-id-again | `Timelines.ShareNoRunIdAndNoEpoch` |
| s-hop-stays-anchored | `In/Searches.GiveWhatALoopOverAllAgentsDoes/binary64_0`, by an audit or an assertion of the engine |
| s-manifest-on-one-disk | `Manifests.AreOnEveryDiskThatHasTheFirstShard` |
| t-removal-not-told | `DrainedCopies.ARottenCopyThatNobodyHasReadDoesNotCount` |
| u-stand-in-not-read | `DrainedCopies.ARottenCopyThatNobodyHasReadDoesNotCount` |
| v-manifest-not-repaired | `Manifests.AreOnEveryDiskThatHasTheFirstShard` |

Our script at first took the last test begun for the one that had failed. `--gtest_fail_fast` also lists those that it skips, so some controls were of the wrong test, and were run again.

## Fixes taken out again

Some unit tests of [S2](bugs/s2-floods.md#tickets), [H2](bugs/h2-lasting-troubles.md) and [L18](bugs/l18-damaged-record-at-the-witnesses.md) came with their fixes, and had never run without them. At 3edceea we took out one part at a time.

| Without | What failed |
| --- | --- |
| The check of a pass's ticket | Three of `PassTest`, and `ACallIsServedThoughManyHostsRepeatItBeforeItArrives`. **`OverheardCallsKeepOutNeitherClientsNorPeers` passed** |
| The host in a ticket | `ACopyThatComesFirstFromAnotherHost...`, `ACallIsServedThough...` |
| Its random salt | `IsStaleWithoutATicket...`, `IsNeverFreshAgain...` |
| The memory of passes | `IsFreshOnceWhereverItStands`, `IsNeverFreshAgain...` |
| The check of a ticket's form | `NothingElseThatAPortSaysIsATicket` |
| Sparing callers that have a pass | `NoneWithAFreshPassIsClosedToMakeRoom` |
| The second call of etcd's client, or the proxy's ticket | `OverheardCallsKeepOut...`, in its present form |
| The check of a message's checksum | `RefusesWhatWasDamagedBeforeItWasEncrypted` does not end, since it waits for the node to hang up. We killed it after 200 s |
| The record's checksum | `NoDamagedBitGivesAnotherRecord` |
| Counting the faults of damaging nodes that a run needs | `ARunThatNeedsSuchNodesForItsCopiesEnds` |
| Founding a stalled etcd on other nodes | The first case of `LeaveEtcdToSoundMachines` |

The test that passed had waited the 10 s after which the flood's calls time out. It now also demands that the first of those calls are still held, and fails without the check.

## What the misses taught

- **4.** The bug needs a halo that is late and then comes, from a node that is not dropped. Nearly all faults
  lasted long enough to end the epoch, and the rollback hid the wrong step. The campaign now has pauses and
  cuts of 0.7 to 2 s.
- **8.** The campaign already brought back a stale majority, but in the record that we read it was hardly stale:
  the three survivors were still waiting their 30 s for the other two when the power was cut. Now it waits until
  they have saved steps.
- **b escaped everything.** Our guess is that a coordinator hears of its successor, or loses its nodes, before
  it has anything to commit. A new unit test replaces it behind its back.
- **3** is caught by two unit tests only. Our guess, which we did not test, is that the next defence hides it:
  frames are numbered on each link, so an old one looks like a lost one, and costs a rollback but no wrong bit.
- **6 and 7** never reach a client. The engine's own ledger fails the run: "1000 agents, 100 births and 100
  deaths became 999 agents".
- **9** fails a unit test only by luck, because a sync of a missing file no longer fails. The check that is meant
  for it is the power cut on real ext4.
