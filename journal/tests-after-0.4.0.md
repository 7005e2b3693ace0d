# Independent tests after 0.4.0

Each test had the code, the promises and the known bugs, and nothing from those who wrote the fixes. A find counts once it has repeated on the real programs, and passed without its trigger.

| Part | Commit | Minutes | Lost data | Wrong answer | Hang or crash | Broken promise | Of those, made by a fix |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The core, with a record of 1,777 commands under 32 kinds of fault | 97f20e0d | 47 | 0 | 0 | 1 | 5 | |
| Clients and connectors | 97f20e0d | 42 | 0 | 1 | 0 | 1 | |
| The operator's tools | 97f20e0d | 40 | 0 | 2 | 0 | 3 | |
| The fixes of Python | 268e0b54 | 24 | 0 | 1 | 0 | 5 | 3, and 2 in part |
| The fixes of `integrate` | 268e0b54 | 20 | 0 | 1 | 0 | 5 | 3 |
| The fixes of the cluster | 14dc637 | 28 | 0 | 2 | 1 | 2 | 3 |
| The fixes of releases, branches and builds | 14dc637 | 21 | 0 | 5 | 0 | 3 | 2 |

One bug was found twice. **The fixes of what the last four found have had no independent test.** Nor have messages over 64 MiB, the split job, a notice during an election, `reclaim`, or the checksums of the cache.
The first three tests shared a disk that one of them filled for six minutes, and discarded what they saw then.

## Leads that have no script

- A drain's deadline is sent unchanged with every repeat, so it restarts with a new coordinator. From reading.
- A damaged copy of a checkpoint is never repaired. The count of kills for lack of memory is the whole machine's, and could blame a sound model. From reading.
- SIGTERM to the coordinator beside a disk that had just hung rolled back once in four tries.
- A mended link on a busy network failed its test twice. A dispute among two machines and a spare may wait for ever.
- An interrupted build leaves 22 MB in the cache. `verify` passes bytes that were appended to an archive's shard, and fails a sound run for a damaged copy of an obsolete save.
- A notebook's cell with a form feed and U+2028 is refused as edited. A fresh `Run` cannot be pickled. `picture(kinds="Cell")` reads the name letter by letter.
- Rates with kinks that are no formula sometimes take 20 to 60 times the calls of 0.4.0.
- Seed 3300315 passed its limit once, on a build between two commits. It was not traced.

## Work that is in the history, and not in the files

`git log --grep "Keep the branch"` names the commits, and how to bring them back.

- Mends of `record/failed_heir_joins_and_costs_rollback` and `record/full_coordinator_gets_no_heir`. They shift the simulator's schedules, and came too late for its campaigns.
- A draft of fuzz targets for a replay's decoders, which was never built.

## The review of changed tests

This covers 97f20e0d to f445b159, but for the unit tests of `integrate`. The reviewer wrote none of the changes, and only read them: nothing was built or run.
Five changes are milder. All but the last are to tests that are new since 0.4.0, and no commit or page gives a reason for those four.

| Commit | Test | Verdict |
| --- | --- | --- |
| b7aa8775 | `KeptWork.RowsThatWaitForADiskHoldTheStepsUp` | **Milder.** A node whose disk hangs may make 10 steps, and not 6, so four more frames may pile up unseen. Strict form: 6, or a bound on the bytes that wait |
| f4baa8da | `Deadlines.ALongNoticeOutlastsASlowElection`, now `ANodeWaitsATenthOfALongNoticeForACoordinator` | **Milder fault,** with stricter limits. The old test paused the voters. The new one cuts one link, and the store keeps working. By the code, a node whose store fails during an election still ends after 8 s of a notice of 10 minutes. Strict form: keep both, the old as a known bug |
| 2ab24e5b | `SlowLink.OfAFollowerDoesNotHoldUpTheRun`, `OfTheCoordinatorCostsItTheRole` | **Milder** than in 5452facb, though stricter than in 0.4.0. They no longer require that the node gets agents again once its link is mended after ten minutes. `ThatIsMendedGetsWorkAgain` asks only for the state `STEPPING`, of a follower, after 70 s. Strict form: put that ending back in both |
| 2ab24e5b | `LostRegions.OfYoungReplacementsAreReplayedToo` | **Milder timing.** Each replacement lives for three saves of 30 steps and 5 steps more, and not for one of 20 and 2 more. A loss just after its first save is left to a long case. Strict form: one save that is stored after the replay, and 2 steps |
| f4baa8da | `jobs/lone_machines_steps_in_the_folder_are_not_fetched`, `jobs/waiting_job_misses_handed_in_steps` | Rightly replaced, since a kill can fall between printing and noting. But **slightly milder** than the journal says: `repeated_step` lets every event after the note come again, and not only the last. Strict form: also require that the note is at most one save behind |
| 1658d1b2 | `Heirs.TheNodeThatSavesTheGlobalValuesHandsOver…` | As strict for the cause: four nodes with four copies replace two with two. No reason is given, and the form with two machines, which the case names, now has no test. Run both |
| b7aa8775 | `SlowCheckpoints.AreAwaited…`, `Heirs.KeepTheirRows…`, `LongIntervals` | The assertions are the same, but the workloads are smaller, with no reason given: 3,000 agents for 6,000 and slower steps, 500 steps for 900, 700 for 1,500, 9,900 readings for 10,000, a wider world, and another node's connections. Reading cannot tell whether they still fail without their fixes. Show that they do |
| f4baa8da | `kill_a_job`, `start_job_to_kill` | Rightly replaced. They wait for the note, and a new expected failure forces the gap |
| f4baa8da | A session for each node in `cluster.py` | As strict. The busy node keeps its six rivals, each in a session of its own. Only the builds' load is gone |
| 3b09ec60 | `DroppedCheckpoints.DoNotKeepANewcomerOut` | Rightly replaced. It required a join that P62 forbids |
| 1e12eab1, 2ab24e5b | `HeirWithOtherBits` | Stricter. The faulty heir stays alive. A restarted coordinator rightly gets the sound model |
| 2ab24e5b | `SpeedMemory.ANewcomerIsTakenForAUsualMachine…` | Rightly replaced, with the same limits. Its machines' true speeds followed their own estimates |
| 434078c3, e9bb7250 | `HeldSave.WhoseReaderEnds…`, `record/restarted_node_turns_replays_off` | Rightly replaced. Cut links need not leave the cluster with no coordinator, and a hold that no node has heard of shows nothing. A late spare now fills the empty place, so the case needs a second |
| 95d43ca0 | `test_a_branch_with_another_threshold…`, `test_unaided_proofs.py` | Rightly replaced. The first required that a changed past is accepted in silence, and keeps its digest. The second changes a wording |
| 90a7cc52 | `test_a_model_of_several_files…`, `check_damage`, the cache's list of files | Rightly replaced. An earlier release must refuse a later folder. Damaged headers are made again, and a flipped bit is added |
| 90a7cc52 | `errno`, a fixed address, bytes in an `asm`, two orders of assignment | Stricter. Expected failures have become tests that must pass |
| 41aabeda | The refusal of `random_bits() + int(WEIGHTS[0])` | Rightly replaced. `int()` gives Python's int, and a sum with NumPy's is still refused |
| a1c4b55c, d688c965 | Bools in `test_python.py`, `test_python_recording.py`, `test_random_round_trips.py` | As strict, for a bool that now comes back as one. The last also checks the type |
| fae9be7f, f9892cb0 | `test_a_spare_steps_in…`, `cluster/second_try_of_a_checkpoint_drops_the_last` | Stricter. The first could lose the spare itself, and the second went on without its second try |
| f4baa8da, 6fc88b3c, 4ede3117, 23904601 | Leak checks, `--twice`, the bundles of 0.4.0, renamed constants, and all other changes | Stricter, or as strict |
| 6a054c47 and later | The new scripts in `tests/cases`, against the scripts that found the bugs | As strict. But for the case of e9bb7250, they differ only in layout, paths and a shared rig |

### Sentences of the manual that got weaker

`promises.md` has not changed. These sentences promise less than those of 0.4.0:

- `faults.md` has a new reason for which all nodes roll back: a death in a model's call in a step that is not stored. 0.4.0 did that too, but P103 leans on this list.
- `known-issues.md` has a new case with no fix: a killed job's last `saved` event may be printed again. P86 says that a job tells each once.
- `saves.md`: a run with `--save-every` announces steps that it does not name in two more cases. One is a join or a drain on tight disks, and the other 16 MiB of reports and readings, which can be every 1,000 steps.
- `saves.md`: a joiner now waits for as long as checkpoints fail. P62 needs that.
- `limits.md`: `halo forget` may wait without end for a reader that no node can see. P20 names no such wait.
- `metadata.md`: a `recover` "also gives up the later steps of the side that saved it".
- `faults.md` and `draining.md`: two machines that disagree on bits get no work, "even if the run must then wait". That is an exception to "a node that the run cannot do without is used all the same", and P1 needs it.
- `cells.md`: "up to twice as much" has gained "some formulas cost more", and a variable stops short of a 0 at which its rates are NaN.
- `recording.md`: a node holds "a few" frames beyond its memory limit, and not one, and steps wait for a slow disk.
- `upgrading.md`: commands of another release no longer talk to a cluster either.
- `python.md` and `import.md` accept less: no `__private` names, operators of a constant's class, list as an index, search for a base of another kind, enum names that are numbers, enum fields with neither a member 0 nor a default, imported numbers that are no members, or int parameters over 2^53. NumPy's ints fail the run at 2^63, and a list of over 16 constants takes a rule off the lanes.
- `repeatable.md` and `compiling.md` accept less: no `errno`, `MAP_FIXED`, `asm` with files, macros or bytes, or assignment to a choice of bit-fields with g++.

The last three refuse what could give a wrong answer in silence. The new open bugs in `known-issues.md` admit broken promises, and change none.

### What was done about it

The limit of 6 steps is back, only the very last event of a killed job may come again, and `recording.md` promises one frame again, with the gap among the known issues. The smaller workloads each fail on 97f20e0d.
The wait for an election [stays as it is](bugs/notice-during-an-election.md). **Three new tests stay milder than their first forms:** `SlowLink`, `OfYoungReplacementsAreReplayedToo`, and the hand-over on two machines.

These later changes have had no review: the end of the loop in `test_an_upgrade_may_be_killed_at_any_write`, the waits of `UnseenHold`, the copy of its mode in `odd_disk.c`, and the 29 calls of `integrate` with smooth bounds.
