# A review of every change to the fault tests

**The problem.** An independent test of 02fc94b found that commit 5907a21 had made two fault tests milder, and that no entry
listed it. A test that is eased when it fails hides the bug that it found. So someone who had written none of them read every
change up to 02fc94b to `tests/unit/{cluster,keeper,checkpoint}`, `tests/system`, `tests/simulation` and `tests/promises`
(78 commits that changed or removed a file), and to the simulator, the fuzzers and `scripts/test`.

Each milder test was put back as it had been, before the code that it tests was touched. **Three of them failed, and each showed a
defect that was still there.** The changes that [the independent check](independent-check.md#fault-tests-that-were-changed) and
[the simulation](simulation.md#the-changes-to-the-test-reviewed) list are not repeated here.

## Commit 5907a21

That commit cured a second rollback by leaving a silent machine's etcd member in place for 90 s, and fitted the tests to the cure.

| Change | What the test no longer caught | On 02fc94b | Now |
| --- | --- | --- | --- |
| `KeepersGoneForGoodAreReplacedOneAfterAnother`: three power cuts 25 s apart became two crashes, and one power cut with 115 s after it | A second machine that falls silent before the first has been replaced | **Fails in six seeds of six.** etcd has two voters after 25 s, loses its quorum with the next cut, and is founded anew, which rolls the run back. No saved step is lost | Restored word for word. [Silent members are replaced in about 10 s](etcd-old-disks.md#replacing-a-silent-member-in-seconds). The milder test stays, for kernels where the 90 s remain |
| `test_copies_are_restored_so_that_machines_can_go_one_by_one`: a power cut became a kill | A kill closes connections. So nothing showed on real processes that copies and members are restored after several machines have gone without a word | Passes in 236 s, since it waits as long as it takes for each member | The power cut is back, and the kill runs with `--long` |
| Clients of the system tests were given the running nodes first | A client whose list begins with dead machines | Passes, in that test | Restored. Each silent address costs a command 5 s, so that test still took 147 and 178 s on a very busy machine |
| `test_minority_with_the_coordinator_publishes_nothing` compares with what the majority told before its recovery, and not with the step that it went back to | Nothing. The old test was wrong: the minority may hold both copies of a piece, and the majority then rightly goes further back | | Kept. Whole events are compared, and a recovery that the minority announced still fails |
| Rollbacks past a saved step are excused by other words, and `finish` always verifies | Nothing | | Kept |

## Other commits

| Commit | Change | As strict? | Now |
| --- | --- | --- | --- |
| e2c2a22 | `RestartedMemberRejoinsAsLearnerInTheSameGeneration` got 2 s of rest between restarts | **No, and it hid a defect.** Without the rest, one seed of six fails: etcd had promoted the learner, but the steward had not heard, counted no majority, and founded a working store anew | The rest is gone. If a learner would complete the majority, the steward waits up to 3 s for its report |
| ea88064 | The tests of local runs and of intruders went from `side=18 jump=6` to `side=12 jump=4`, under a third of the agents | **No, and it hid a defect**, which showed in the first run on a busy machine: larger pieces are more often half copied when a run ends ([bugs.md](bugs.md)) | Restored. The defect has a test that does not depend on timing |
| efb7dad | `ManyNodes` no longer asserted that no node has connections to nearly all of 2,000 | No | Restored; it passes |
| efb7dad | `MinoritySecuresNothing…` waits 20 s before it asks the majority for progress | The minority is watched for longer, but the majority had 50 s in place of 30 | The 20 s now come afterwards, which keeps both; it passes |
| efb7dad | `PausedSteward…` waits for any later generation, and not for the second | Yes. That line only sets the scene, and was wrong: in seed 4 the second generation is founded on a node that was cut off 0.1 s before, so a third must follow | Kept |
| cf2ee37 | The keepers' schedules went from 250 to 200, and the node with the old disk was no longer checked for the newest generation | No | Both restored; they pass |
| e2aa635 | The simulation waits 10 s, and for a late watcher, before its last power cut and its reading of the saves | No. Both used to come at the moment that the run ended | They come then as well: the power cut in a fifth of the schedules, as before, and the reading in two fifths. Reading mends copies, so in all of them it would ease the late watcher's task |
| 2909653 | The old rule for overtime was put back beside the pace limit, by the reviewer who had missed it | Nearly. The 20 minutes, the gap of a minute and the first minute judged are the old ones. But it excused every schedule that *may* lose saves and has a chapter, which the old rule held to account | A minute is excused only if it begins with a chapter that has no sound copy. None of the 5,000 schedules below went into overtime |
| 587a091, d37523f | The sanitizer's checks of `bool` and `enum` were turned off for the model `medley`, after `frame_fuzz` had failed | It was milder for a time. The engine was then fixed, and the option replaced ([fuzzing.md](fuzzing.md#what-is-not-validated)) | Nothing to restore. `clang++ -###` on that file's command lists both checks. The option that remains removes only the fuzzers' coverage |
| d0074a0 | A fault waits for the moment that it aims at for up to 60 s and not 40, or sometimes 20 ms; steps take ten times as long | Yes. No check, limit or fault was eased | Kept |
| 5b46c30, 76cb194 | A deep rollback is excused within its own episode, and not for 60 s; it is looked for in whole histories | Yes. The one doctored record that was dropped tested the code that went | Kept |
| 66b46e1 | Before stale disks return, the others must have saved steps | Stricter for its purpose ([planted bug 8](planted-bugs.md)). The power no longer goes while they still wait for the absent, but the simulation cuts it at any moment | Kept |
| f8faf01 | The vault's corruption test strikes off a holder by name, and sets its window | Yes. The function is gone, and the window is the constant that it was | Kept |
| b45de68 | The `clang` stage no longer runs the unit tests | For faults, yes. They still run under g++, and under clang++ with the sanitizers | Kept |

d65a4a7 and 375cd9c changed how near to its stated size `cortex` must end, and 7ed37d4 two digests with their models. Those are not
fault tests. The other commits add tests, or only move and format code.

## Afterwards

With the restored tests and the three fixes, simulated schedules 600,001 to 605,000 and the keepers' schedules 1,000 to 2,999 had no
violation or hang.

**The lesson.** None of these commits said that it had eased a test. Most were about something else, and two
eased it by adding a wait, so a search for removed assertions would not have found it.


## A second review: from 02fc94b to 3602245

Again by someone who had written none of it, and again each milder test was put back. Schedules were also run with rare options forced on.
All of this was in the simulator. **The defects below were open at 3602245.**

| Defect | How it showed | Remedy |
| --- | --- | --- |
| **Power cuts alone can erase the record.** A proof of office is an empty anchor with revision 0, which is newer than any anchor of an earlier generation. A coordinator that keeps its office across a new store sends one before its first commit | One of 1,500 schedules that all had an earlier run. The auditors compared an anchor's numbers, and never asked whether it was empty | An anchor with revision 0 is never stored. Tried: 2,000 schedules pass, but seed 900000010 then meets the next defect |
| **One old disk and a wiped former witness are a quorum** of the list on that old disk | One of 3,000 schedules, and a scenario written for it | Count no empty disk; or first hear every other known node. A trial of the second was safe, but 4 of 90 schedules did not end |
| `halo cluster recover` at a first start never ends, since blank witnesses refuse the generation to which it leaps | Seed 700255 | No leap before the first generation. Tried |
| A restore on slow nodes never ends: a holder whose reads wait for its processor counts as silent | The first form of the encore, below | Show progress while reads are queued |
| Epochs are used again after `recover` from an older record. Each costs about 30 s; the results were right | A record that was put back by hand | Begin beyond the highest epoch that any node knows |

| Change to a test | As strict? |
| --- | --- |
| The encores with lasting faults delay frames, and no longer slow the processors | **No, and it hid a defect.** With the first form, five of 300 fail. Four only needed more time. Seed 89, given that time, began 41 epochs at one step and saved nothing in 1,168 s |
| The operator waits until every first node has joined | **No.** Without that, one of 3,000 hangs: a node that is down while all keepers are replaced never finds the cluster, although `halo cluster init` was given its address |
| The balancer's limits | **No**, and [moves.md](moves.md) lists only three. Seven tests fail in their old form. The toy's fullest node reaches 1.02 of its memory before the balancer says so, and 6.4 in the deleted case with balancing off (the engine itself stops at 1.1). With the old price of a move, wandering speeds draw 193 moves where under 8 were allowed. A survivor keeps as little as half of its region, and not all |
| `planners_test.cpp` was removed | No. `shift_cuts` remains, and lost four tests |
| New faults and options were added to the draw | Yes, but the seeds in `seeds_that_failed.txt` now name other schedules |
| The stepper's tests assert on `reached`; `ahead_test.cpp` and `grid_frame_fuzz.cpp` went with their code; random layouts have one box a node | Yes. `reached` is a node's slowest block, so it says nothing of the others |
| Five nodes for the live picture; the test of modes in two parts; the audit of seals; overtime | Yes, or stricter |
| Planted bugs 3, 4, 6, 7 and g | Each is caught by the stepper's unit tests, and all but 3 by 40 schedules |

The hang of seed 900008485 was the engine's, and is mended: any submission now supplies a lost model. Without that, 6 of those 1,500 schedules hang.

**At 1c83617** the first and third defects were mended, and the second narrowed ([bugs.md](bugs.md)). The others were open, and the eased tests had not been put back. What follows came later.

The second defect has [a search for a newer record](stale-records.md). The operator no longer waits for the first nodes: that hung seed 900105084, and
[the cluster now calls on them](draining.md#finding-the-cluster). It still waits for each newcomer, whose address nobody was given. The clients of
`test_draining.py` are given the wiped machines again, which b00429d had left out.

The restore on slow nodes has since been [mended](slow-restores.md), and its encores slow the processors again.

## A third review: the changes that came with entries

By someone who had written none of them, from 1c83617 on. One is milder than it should be: the balancer's limit on bytes moved.

| Commit | Change | As strict? |
| --- | --- | --- |
| 679afb5 | The operator no longer waits for the first nodes, and the clients of `test_draining.py` get the wiped machines again | **Stricter.** The wait that remains is for a newcomer whose address the cluster was never given, which no protocol could find |
| 3e2945e | `test_stale_records.py` waits for two copies before `verify`, and brings a wiped machine back to hold them | **The test was wrong**, since `verify` demands every copy at once. It gained the check that no store is founded from the stale record. But the wait of 300 s also lets a deleted step be recomputed unnoticed. It now asserts that nothing was recomputed, and passes |
| ee32814 | The same for three copies, with a third machine | **Yes**, with that assertion. Two machines cannot hold three copies, and the machine returns empty, after `recover` |
| c601d08 | A transcript's serial went from 3.3 to 3.5 | **Yes.** The comparison is still exact, and witnesses and anchor are the same. Two released nodes are two more writes |
| 20b3f75 | Planted patch a calls `check_generation`, where it sent an empty anchor | **Yes.** It is the same bug in the new words. It is caught in 40 of 40 schedules, also with entries |
| 9180c0c | The encores slow the processors again, and no longer delay frames | **Stricter.** Four seeds failed at once, among them 89, which the second review had named |
| ca4f697 | `side=8` became `side=6` in `test_planted_links.py` | **Yes.** The model refused 8, and the size has no part in following a link |
| 0c9359c | New faults and tests | **Yes.** It only adds. The new faults have a range of seeds of their own, so the old seeds name the same schedules |
| 494cc9c | Where no witness reaches most witnesses, links are mended after a minute | **Not alone.** The test was wrong to ask for progress without a quorum, but this also mended graphs on which the cluster could go on |
| 6cda25e | Links are mended only if every node says that it waits | **Yes**, for the two together and with 96b84a3, which asks every running node. The graphs and seeds are the same. Such schedules get a minute more, and a cluster that waits with a wrong reason fails in the encore. docs/faults.md states the condition |
| 0b9bc21 | `RunIds.OnlyAnIdThatThisRecordGaveOut…` was removed | **Yes.** Its function is gone, and deleting by silence is now forbidden. Ids of another record are spared in `test_files_without_an_entry…` |
| a78d646 | `test_lost_record.py` waits for four copies before `verify` | **The test was wrong**, as in 3e2945e, and the wait has the same gap. It now asserts that nothing was recomputed, and passes |
| 977c85d | Small disks are sized as what is used plus 1.5 saves, and not as 2.5 times what is used | **Yes.** The disks are no larger than before, and the assertions are the same. The old sum counted the entry 2.5 times |
| 89a16e2 | Late holders return within 20 s in half of the losses, where all had up to 4 minutes | **Yes.** No check changed, and the earlier form passes the same 60 seeds. Long absences are half as many, and the added draw gives the seeds other schedules |
| 5d7e0d7 | The three minutes for recovery start when work that was slowed has ended | **The test was wrong, and this is as strict as its claim**: a real processor that recovers does not finish old work slowly. But those schedules get up to 15 minutes in which any other stall is excused too. Speeding the queued work up at the fault's end would need no wait |
| 4882063 | `MovesLittleForOneHotRegionAmongHundreds` no longer asks that under half of the state is moved | **No.** The balancer moves 96.6 GB, the restored limit was 64.8 GB, and the new one is 114.4 GB. That is computed from the layout which the balancer itself chose, so a worse layout raises it. It is stricter than at 1c83617, which had no limit on bytes. Keep the old limit as an open goal, or fix a number and say that it was eased |
| d4a1b00, 1de2354, 97d3056 | After a split, a step that the run has passed and was not asked to keep may be missing from the disks, although one side stopped there | **Milder in that one case, and rightly**: no message could have prevented the deletion. Kept steps and last steps are not excused, and the step must still be recomputed and read. The last form also adds a check: each machine keeps what its own entry listed. Judged by reading |

## A fourth review: the third reviewer's own changes, and one more

At c4da365, by someone who had written none of them. None is milder.

| Commit | Change | As strict? |
| --- | --- | --- |
| 4217448 | `Entries.OneDiskThatTakesNone…` expects an active run that waits, where it had expected a finished one | **Stricter.** The old line demanded the defect: a run that is shown as done while its entry is on one disk. Faults, times and the other checks are the same, and three checks are new. It fails on each of three planted bugs: one copy of the entry is enough, every node must have one, and the run goes on saving |
| f3d3563 | Processes are listed with `os.listdir` | **Yes.** The same files are read, and one that vanishes was passed over before too |
| 2d1c4a3 | Files are listed with `glob.glob` | **Yes.** It skips names that begin with a dot, but the vault has none. Only a folder that vanishes is newly passed over |
| 516ece4 | Nodes that never join are no longer excused after `recover --gone`, and any node that ends by itself is a violation | **Stricter.** It sees a SIGKILL from outside too, and a death before a restart. But it now asks for more than is promised where the campaign's own operator wipes most witnesses: [seed 18](attack-on-entries.md#the-attack) fails so |

The third review's verdict on 5d7e0d7 (now e294236) no longer applies, since 4a8f35c put that deadline back. The limit that 4882063 eased is still eased.

## A fifth review: the calm balancer, streamed saves, and what the others had passed over

At 52db1f0, by someone who had written none of it. It covers every change to an existing test since 1c83617 that is not listed above.
Planted bugs were switched on one at a time.

### Milder

| Change | Evidence | Now |
| --- | --- | --- |
| c9f8ed1 raised a save's bound on memory to one chunk, after seed 600001090 had failed | Only tests set that bound, and a real node's is 8 MiB or more. So the change is in the engine, but all that it alters is the tests' workload. Blocks wait for the disks in 23 of seeds 1 to 150, and did in 62. Without it, that seed is the only failure in 1,501, and only by its pace | Add 6,000,000 to a seed for chunks and a bound of 512 bytes. Blocks then wait in 43 schedules of 60. Of 790, [two fail](#open-at-the-time) |
| `ALostRegionIsSpreadOverManySurvivors` lets the balancer move first | **The form of 02fc94b fails, and must while a node has one box.** The heir has 2,000 units of space, where the limit was 1,070, and a move is advised only after 64 steps. The move then leaves a survivor as little as 0.51 of its space. Of 60 nodes that were lost in turn, 24 wait 112 steps for the move, where the test allows 100, and a survivor may keep a tenth | Twice a share, and under six regions moved, are now limits too. It is still milder |
| cef3a2d removed the tests of shells | Rightly: a region's slack is 0.31 steps, and was over 2. But nothing else checked the depths of blocks, by which the stepper still orders its work. With all depths 0, the stepper's tests and 40 schedules of `foragers` passed | Both checks of slack are back, with a limit of 0.3. They catch that bug |
| `AHurriedSaveOnManyThreads…` was removed | Its option is gone. But a save still depends on the number of threads, and no other test of the vault set that | Back, for streamed saves. It alone catches pieces that depend on the threads. Its first form was flaky, since the sample's letters have unset padding; both sides now save the same parcels |
| `halo plan` asks for 1.6 to 2 times the state, where it was 2 to 4 | The old range was for saves that copy the state. But the new one passed a plan that fills machines to the brim, which gives 1.606 | 1.7 to 1.85, which catches that |
| `MovesNoMoreWhenNoisyMachinesStandStill…` | It could fail, but took two bugs at once. Nine single ones passed. It allowed 10% of the state, and 0.1% is moved. With no limit on a machine's slowness it is 4.9% | 2%, which catches that. Believing a passing cost at once is caught only by `GainsOnTheRecordedSpeeds…` |
| The test of summaries lost its sum of agents; fb789df let resumed runs give any warning but one | | Restored, but for the warning about the grid. Both pass |

### As strict

| Change | Why |
| --- | --- |
| `MovesLittleForOneHotRegionAmongHundreds` | It has the limits of 02fc94b again, and one more. It moves 49.6 GB of the 64.8 allowed. Five other seeds pass, one with 63.4 GB. The imbalance is 1.196, against 1.2 |
| The other tests of the balancer, of succession and of `shift_cuts` | The limits and loads are those of 02fc94b, and so is the tolerance of 0.015. The tests of `hand_out_boxes` went with it |
| The toy cluster | It charges ghosts, bytes in transit, and one rebuilding for each move, as it did. **The later steps of a glide rebuild for nothing.** If each rebuilt a tenth, `DoesNotChaseNoise` would just fail (1.0104 against 1.01); if each rebuilt all, two more would. What they really cost was not measured. No test sets `work_is_in_pairs` |
| `save_schedule_test.cpp` | The same costs, in seconds where they were bytes, and the same limits. It now asks for the interval of 40 costs, and not 25. No test there notices if a measured cost loses its floor, nor did one before |
| 5498ee7 raised the allowance of `halo plan` from 1.04 to 1.1 | The engine changed, and the test did not. In eight runs the plan was 1.11 to 1.13 times the nodes' memory. The failure with 1.04 did not recur in one run |
| ee9457d no longer expects `0.0 - n` to compile | A new test demands the right sign or a refusal |
| 09a4b69 and d9b860e changed the random models and their seeds | There are four seeds for one, and seed 3 still passes |
| ab98a47, d48d083, 81751a6, f3bda03, f35a664, 8dad5e2, the models for Spin, the network's contract, `pieces.py` | They add checks or follow a format. 8dad5e2 relaxes two audits only for its own new seeds. Judged by reading |

### The order in which gaps are retried

25ad047 is right. `unrecomputable_saves_test.cpp` puts 1 to 20 hopeless gaps before a sound one, lets four runs take turns, and drains a node meanwhile.
The first two tests fail without that commit. (The second had a deadline that was miscounted at first: a run with two hopeless gaps keeps taking its turn.)
A sound gap still waits about 10 s for each hopeless one before it in its run, and a new coordinator begins again with the first.

### Open at the time

Each of these had a test that failed at 6fe9183. [What became of them](#what-became-of-those) is below.

| What | Cause |
| --- | --- |
| **A client that waits for a history which cannot be recomputed makes the active run 16 times slower**: 1,463 s and 133 rollbacks, where it takes 92 s. With one hopeless gap it takes 123 s | An attempt holds the nodes for 10 s, and the pause of 30 s after it is only that gap's. So four or more gaps leave the active run no time. It is the same without the two changes to the order |
| Seeds 606000100 and 906000013 are too slow | Each wait for the disks ends a burst of work, and the simulator charges each burst in full, up to a second, however little it does. Seed 600001090 failed in the same encore. Charging by the work done should mend all three, and let c9f8ed1 go |
| `ALostRegionIsSpreadAtOnce` is the test of 02fc94b | A node has one box, so the few neighbours of a lost region must take all of it. They have since come to [shed as much at once](cheaper-faults.md#an-heir-of-two-regions), so the load is even, but survivors do not keep all their space |

### What became of those

- **The waiting client** now [costs the active run nothing](lost-history.md#gaps-that-cannot-be-recomputed), and its test is unchanged.
- **The two seeds** were the simulator's, [for two different reasons](simulation.md#the-price-of-small-work). No seed or deadline changed, and c9f8ed1 is reverted.
  That gave seed 1826 another schedule, in which it found [a hang](bugs.md).
- **The limit on a lost region remains milder than at 02fc94b**, and `ALostRegionIsSpreadAtOnce` is removed again. It wants no survivor to grow by more than 7% in the recovery itself,
  so at least 15 must each take a part. A node now owns one box, which stays a box only if it grows across a whole face, so few neighbours can take any. A later move does the
  spreading, and `ALostRegionIsSpreadOverManySurvivors` tests that.

### The reviewer's own two corrections

Checked by someone who wrote neither. Their first forms were not committed, so only the corrected ones could be run.

| Correction | Verdict |
| --- | --- |
| The deadline in `RunsTakeTurns` | **Rightly counted, and it could fail**: the sound gap is the seventh of its run, and three runs took turns. It fails without 25ad047, and also if gaps never go to the back of the queue. But it also demanded that a sound gap behind 30 hopeless ones was *still missing* after 312 s, which is the defect. So it was replaced, below |
| Both sides of `AHurriedOneOnManyThreadsMakesTheSamePieces` save the same parcels | **Right, and it can fail.** The sample's message has three bytes of padding that are never set, so equal pieces can only be asked of equal input. The comparison is still exact, with each piece's checksum. It fails if threads add a piece, and if a hurried save deals its parcels differently. It passed 200 times of 200 |

### Changes that were left for the sixth review

| Change | Why |
| --- | --- |
| The two charges of the simulator | Above. Both make some simulated work quicker |
| The old `RunsTakeTurns` is `ThoseWithoutAnImportTakeNoTurn` | The same runs and losses. All sound gaps must be recomputed in 60 s, where three of four had 312 s. Gaps with no import now take no turns, so the order is tested with a model that cannot be loaded, by a new `RunsTakeTurns` and by `EachIsTriedBeforeAnyIsTriedAgain`. Each catches one of the two bugs above |
| The old run in `unrecomputable_saves_test.cpp` has a plug-in with other bytes | In the first form of `GapsOfAbsentFiles`, submitting the active run supplied the model that was meant to be away. No check changed |

## A sixth review: the simulator's charges, bounded saves, and the tests of gaps

At d547c75, by someone who had written none of it. Planted bugs were switched on one at a time.

### Milder

| Change | Evidence | Now |
| --- | --- | --- |
| c166bc8 ended a test's run at step 30, whose entry is held up | The first form was wrong: it forbade a rollback, but two sound disks cannot take three copies of step 40. Yet both tests of the wait for holders then held up only a *last* step. A coordinator that waits for no other passed all 12 tests of entries | The run of 100 steps is back beside it, with every check. The processors are slow while the disks hang, so no save falls due. It catches that bug |
| f61d759 left 120 schedules with bounded saves, of about 490 | Giving them seeds of their own was right. But the seeds that once failed lost the bounds, and two of those had failed again only with them (600001090 and 1826). No bounded schedule was checked to replay, and none lost the record without a split. This was judged by the counts, and no planted bug shows it | 394 from six ranges, every seed that has failed, and 13 replays |
| 0fd43df changed the operator of the record's campaign | By reading: the checks, the limits and the order of the draws are the same. Two faults are gone. Nodes are no longer wiped just after they have rejoined, and partitions no longer leak through newcomers. In both the cluster rightly waited for a `recover` that the operator did not give, and faults.md already said to delete *before* a machine returns. Half of the cut-off groups still return with their records | Left, since nothing that is promised goes unchecked. The leak has an aimed test, `test_recover_asks_for_the_empty_disks…`. The late wipe has none on real processes |

### As strict

| Change | Evidence |
| --- | --- |
| e080048 refitted planted bug p | It is the same bug, and is caught by 7 of the 12 tests of entries and 52 of seeds 1 to 60 |
| 95cf327 speeds queued work up | Nothing changes while the fault lasts, and no deadline moves. Seeds 1 to 150 reach every kind of fault and path that they reach without it, and drop a silent node in 56 schedules either way. Its seed, 905000394, now passes without it too, so only its unit test guards it |
| 98c089e and 204753c charge small bursts and writes less | Without each, just its own seed of the three fails. Seventy schedules with no bound on saves have the same counts of every path. A planted bug that forgets a block which waits for the disk fails 9 of the 60 streamed schedules, and 11 with the old charges, which draw other schedules. They do give up one thing: the pace of a simulation no longer punishes an engine for many small bursts or writes. That is for the benchmarks |
| 5288b40 and 9d4bea7, the tests of gaps | Eight planted bugs are all caught: gaps that lose their order or never go to the back, always the first gap, attempts that are known to fail, a missing model that is not seen, a lack that is never looked at again, a pause that does not grow, and one that a new node does not end. The old `RunsTakeTurns` demanded the defect. 9d4bea7 changes no check, and makes the model really absent. `EachHasOneTurnBeforeALaterGapOfItsRun` catches none of the eight, since its gaps now take no turn; `EachIsTriedBeforeAnyIsTriedAgain` has taken over its work |

### The list of seeds that failed

10606000100 and 10906000013 named the very schedules of 606000100 and 906000013, since streamed saves set their own bound. They are removed.
10000001826 has the bound with which seed 1826 failed, but no longer finds that bug when it is put back. `ANodeThatHearsNoneAfterAPaddedOneIsDropped` is its test.

The two changes under "Now" have had no reviewer. Both only add cases, except that the run of 30 steps now has slow processors too.

## A review of the tests of succession and of pragmas

At f2b8866, by someone who had written none of them.

| Change | Verdict |
| --- | --- |
| 798b66c replaced `SurvivorsKeepAllTheirSpace…` and `ALostRegionIsSpreadOverManySurvivors` | **Stricter on the load, milder on the space that is kept, as the new design intends.** The load must be within 6% at once, where it was 7% after a move. But nothing bounds what one survivor keeps, and it may be 12% of its space, on 1,000 nodes. The test fails with a tolerance of 0, 0.02, 0.1 or 1, and if survivors get each other's regions. `TheBalancerRelievesAnHeirOfTwoRegions` has since put the old test of the balancer back. Neither is a fault test |
| Its limit on what one node gains went from 900 to 1,000 after it had failed | **Eased, and the first form was not committed.** Over every node that may be lost, the most is 600, 720, 790 and 932 on 8, 27, 64 and 1,000 nodes. So 900 was a guess, and 1,000 says only "less than the heir of a whole region". It hides no defect. But it lets the gain on 8 nodes grow by two thirds, so each size should have a limit of its own. They now have: 650, 750, 800 and 950 |
| cda1729 rewrote `test_the_plain_build_ignores_a_models_pragmas` | **Stricter.** The same model is now refused. The old assertion stands, for three spellings that get past the refusal, and for the plain pragma under CMake. With nothing cut from the plain build, just those three of the six cases without CMake fail; with nothing refused, just the other three |
| ee4f8ea changed the test of refusal from `halo run` to `halo check` | **The test was wrong, and this is as strict.** It gave no `--seed`, so it could never pass. With one, `halo run` refuses the model too |

### Routes into the plain build

By each of these, `halo reference` gave another digest than strict arithmetic does. All are in `test_loose_arithmetic.py`, and have [since been closed](plain-build.md#checking-what-was-built).

| Route | Why it gets through |
| --- | --- |
| `target("fpmath=387")`, as an attribute or a pragma | `target` is left in both builds, and this one computes with 64 bits of mantissa |
| `-mfpmath=387` for one file, under CMake | The plain build's last flags lack `-mfpmath=sse` |
| `<:<:gnu::optimize("fast-math"):>:>` | The scanner knows no digraphs |
| Many blank lines after the word `optimize` | The preprocessor puts a line marker there, which the scanner takes for the next token |
| `0x1.a'bp0` before an attribute | The scanner takes the digit separator for a quote, and skips what follows |
| `_MM_SET_ROUNDING_MODE` | It calls no function, so the check of symbols cannot see it |

Given the source, `halo check` finds the attributes and pragmas, but only by its second compiler. It passes the rounding mode. It also passes `_mm_rcp_ss`, whose result is
the processor's choice; we had only one kind of processor to try. These did not get through: loose flags in `HALO_CXX`, `-Ofast` or `-fassociative-math` for one file, and clang's pragmas with other spacing.

## A seventh review: joins and drains, and the sixth reviewer's two changes

After the two lines of work were merged, by someone who had written none of it.

### Milder, or unable to fail

| Change | Evidence | Now |
| --- | --- | --- |
| 6d136e5 let even shares be 3% off, where it was 2% | At 2% the 217th node fails, with 2.1%. That was [a defect](bugs.md), which grows with the cluster | 2% again, and it passes |
| `AJoinerIsSetAsideUntilItCanLoadIt` wants no rollback, where it wanted one | That is stricter. But a node now loads the model before it joins, so "has loaded it" no longer showed that it gets work | It must also come to have agents |
| efe3650 left the newcomer out of `NoOtherNodeWaits…` | It has one long wait, of 2.4 s: with no space it runs ahead, and sends its first frames early. That was no reason to leave out its other steps | Only that one is left out. Plans that are held back for 300 ms fail the test |
| 072fce9 and 6d136e5 gave `InnerNode` slower steps | Needed, since the run ended before the nodes had changed, and no check was lost. But the test did not do what it said: a pause reorders nothing. It passed when early plans or early reports were thrown away, since there were none | The plan is also delayed by 2 s, and messages must overtake it. Throwing early plans away fails both cases. **Throwing early reports away still passes**: here they hold only surveys that are no longer wanted |

### As strict

| Change | Evidence |
| --- | --- |
| `test_waypoints.py` reads the waypoint's step from a line of its own | By reading: no epoch begins there any longer. The recovery must still begin at that very step. The joiner may now die before it has space; `FaultWhileResizing` kills one that has some |
| 659ed16 refitted planted bugs 1 and 3 | They are the same bugs. The first fails 98 of seeds 1 to 100, all 30 schedules of joins and drains, and the unit tests. The third fails `Stepper.IgnoresAFrameOfAnotherEpoch`, and none of those 130 schedules, [as before](planted-bugs.md) |
| 565a9e5 ends the faults of drained machines too (seed 952000223) | By reading: it acts only once all faults are to be over, and only in schedules of joins and drains. No draw or deadline changes. Nothing promises that a machine whose disk hangs for good can join |
| 8bb5afd holds up step 30 in runs of 30 and of 100 steps, with slow processors | The slow processors hide nothing. A coordinator that never waits for holders fails both, and one that waits only for a last step fails the longer |
| 3774a90 simulates more bounded saves | Each new range contains the old one. The two seeds that it removes are run again by `--bounded-saves` |

### The reviewer's own changes, which have had no reviewer

| Change | Why |
| --- | --- |
| `AMachineThatIsDrainedAndComesBack…` waits until the first machine is back before it drains the second | In its first form that drain was rightly refused, and the test cut the power all the same. One of its two rollbacks was a defect, which `ADrainedMachineThatComesBackAsAnotherIsLost…` keeps |
| `InnerNode` delays the plan by 2 s, on one side in each case | The first form delayed it by up to 20 s. Answers to probes queued behind it, and the link was rightly found broken. With 2 s on both sides at once, no report overtook it |
| `InnerNode` has a cube of side 36, where it was 12 | It takes 12 s of a processor, where it took 30. Nodes, agents, steps and checks are the same, but each node exchanges frames with fewer others |

## An eighth review: the operator who forgets uploads, and the seventh reviewer's changes

By someone who had written none of them.

**The old test was wrong** for an upload that outlives its branch. Such a record looks the same whether or not the upload was confirmed elsewhere, so to demand the deletion is to demand [the loss](attack-on-entries.md#both-remedies-are-needed).
**The new one, of 515ecaa, was milder than it had to be.** Its operator forgot whatever the engine called inherited.

| Planted in `abandon_upload`, on seeds 1 to 60 | Failures at 515ecaa | Now |
| --- | --- | --- |
| No upload is ever named as abandoned | 23 | Not run again |
| Every upload is named as inherited instead, so none is deleted unasked | **0** | 26 |

The auditor now notes which uploads are in the first record of a branch, and the operator may forget no other. That adds a check and changes no draw; 745 schedules pass. It has had no reviewer.
The operator still takes the ids from the record, where a person has only the log. `test_inherited_uploads.py` checks the log.

| Change, by reading | Verdict |
| --- | --- |
| e75520b drains the second machine once the first is back | Sound. With three copies on three machines the drain was rightly refused, and the new test keeps the defect that the first form met. The wait has no deadline of its own |
| 79d8c4b delays the plan by 2 s, where it was 20 | Sound. A link that is silent for 8 s is broken by design, and the test now counts what overtakes the plan. It demands an early report in only one of its two cases, and still passes if early reports are thrown away |
| 3c25d58 widens the cube | Acceptable: it was made for speed, and the checks that messages overtake the plan remain. It is a little milder, since each node has fewer neighbours |

## A later review: from b7b70b9 on, and 295ba6b

By someone who had written none of them, commit by commit.

**One changed test hid a defect, U3.** 7a8f187 and 0a9cae2 demand a wait and a `recover` where the files of a saved step have no entry. For their own cases that is right, since the old tests demanded that a
confirmed run be denied. But they were also the only tests in which such files needed no operator, and there is a case in which they should not. 1c83617 remembers only 32 forgotten runs. On real processes,
a node was off while 35 were forgotten, and returned after the upgrade: eec5412 answers, and the new rule makes the whole cluster wait. With 20 runs both answer. `test_old_saves.py` has the case.
A lead: `upgrade()` could note the record's epoch, and files of no later epoch then count as strays and not as proof.

**One workload was made smaller when its test failed, which hid N5.** `OfAnEarlierRunMakesWay…` went from 5,000 agents to 4,000 before it was committed. The test was right: that save fits, once the earlier one is gone.
But the vaults delete 0.3 s after the record has changed, and nothing holds the save until then. It fails, and what it leaves spoils the second try too. eec5412 does the same.
The first form is back, as expected to fail. A lead: later saves already wait, in `release_after_deletions`.

| Change | Was the old test wrong, and is the new one as strict? | Now |
| --- | --- | --- |
| 226f35d: the simulation's operator removes an old file `drained` | Wrong, yes: the node obeys the file, and its log says what to do. But **milder than it had to be**. The operator came after a minute even if no machine was needed, and so would have ended any hang that such a node caused | It comes only when fewer machines serve than a save needs. With the file forced on a machine in 137 schedules, 130 went on without it, and none hung |
| 31e78fc, dee8989: two nodes with damaged entries must wait | Wrong, yes, and an operator was already needed there. But both cases allowed a denial before the wait, and one took any failure of `status` for the wait | No `status` may answer, and the reason must be given |
| 8fcc22f: a broken link must set a node aside, and need not cost a rollback | Yes to both. No rollback was ever promised, and the run must still go on and end right. `test_holders_of_copies…` still demands one for links that steps need | Kept |
| bf3f9d6: an earlier run keeps the save before its last | Yes to both. The old test demanded N2. The new one lists the steps as exactly, and two more demand that they go when room is short | Kept |
| 295ba6b, 0a9cae2: clients of the attacks, and of even seeds, forget what they know | As strict for what is stored: a stale side takes commands, as it did before clients knew anything. **It is not what a user meets**, whose client would wait there. Under those attacks, nothing on real processes looks for a needless wait | Kept |
| 295ba6b: a run that a client knows of is given up only by an operator | Yes to both. The old test demanded a stale answer | Kept |
| 3c04bda: without a timeout the request for a status waits too | Yes to both. `watch` and `resume` begin with that request, so the old test demanded that they give up. That the command `status` does is now checked on real processes | Kept |
| b9a05c7: the test of equal bits takes a finite answer where SLEEF's infinity is false | Yes to both. The old test demanded W22. All widths must still agree there, and those answers are checked against `long double` | Kept |
| 42cfb24, c1590ac: the tests of a slow `setup` get other clusters with their fix | One node could not take the run. Ends in `setup` are tested more strictly. The overflow is now played only in a local run | Kept |
| df2233a, 8f1dc5f, 400c12e: a side, a number of nodes and an exit code change with their fixes | The side of 20 was refused by the model. The first two tests fail on eec5412 in their new form. The third demands the code that a damaged record always had, and now its reason too | Kept |

**The new tests.** Eighteen cases of the system tests were run on eec5412, and each failed. Twenty-six cases that involve real time or a race were run 20 times each, at a load of 60 to 120 on 32 cores, and none failed.
One race was found by reading: `test_timeouts.py` changed a `known.toml` that the nodes also write. They now have their own.

The changes in the last column, and that one, have had no reviewer.

**Three later replacements** were judged by someone who had written none of them. Two unit checks had sampled one moment, and are as strict as they were. The simulation's operator for an order that no disk has was at first
too ready: it would also have come for an order that had never been synced. It now comes only for one that was on a disk before the strike.

## A review of the changes after 227b633

By someone who had written none of them. **Two replacements each let a defect pass.** Both defects now have tests that are expected to fail.

| Change | Was the old test wrong, and is the new one as strict? | Now |
| --- | --- | --- |
| 5c62e17: a first save of 5,000 agents became 4,400 and 4,900 | It was wrong to allow no rollback at 5,000, where one disk is too small. Both new sizes fail with the wait taken out. But the test that kept 5,000 allowed any number of rollbacks, and there are three: **milder, and it hid [the rest of N5](bugs/n5-first-save-and-room.md)** | It allows one, and is expected to fail |
| 7bf9295: `PassTest` is rewritten for tickets | Stricter on restarts, other hosts and forgotten passes. But `CountsOnlyAtTheAddressCalled` went, and with it the property: a stranger at another address can have fresh passes made. **Milder, and it hid a part of S2**, which an attack found | c12818e shows it |
| 7bf9295: the 300 callers of `CrowdTest.NoneWithAFreshPass…` get a ticket | Milder, and it has to be: a first call cannot be told from a recording. The three tests of 300 real callers are unchanged. Nothing tests such a crowd at etcd's port | Kept |
| c671b6a: the test of equal bits takes halo's own `tgamma` and `lgamma` where SLEEF loses digits | The old one demanded W22. The new one was a little milder: it excused every `tgamma` below -170, NaN too, and digits were checked only down to -210 | Each replaced result is checked against `long double`, with its sign |
| 9ad0445, 63603d5, 53ce3ba: a damaging coordinator | The old case is stricter. The words first expected were wrong, but the new ones also matched other errors. The witnesses' case would have passed if no damage had struck | The exact words, and the damage, are demanded |
| f2afb89: the simulation's operator also removes a mark that an old disk made a node write | Yes to both, since such a disk now stays drained. It still comes only when machines are short | Kept |
| 2356f38: U1's forgotten run | Yes to both. The old record had never forgotten a run, so the run was a lost one. What stays open is still expected to fail | Kept |
| 527b4d5: the former witness has the run's files too | Stricter. It also makes all nodes join before the repair, and passes without that. If the former witness is heard first the run returns, which is the open part of U1 | Kept |
| 2e888f5, and the marks taken off `test_floods.py` and others | As strict, or stricter | Kept |
| dd711a1: a new test goes with its fix | It contradicted an older test and the documents | Kept |
| 8f1dc5f, df2233a, 1f2f018, 69a49c0, 0da1522 | Yes. Three nodes for one, a side that the model accepts, a larger burst, a further case, and a piece in the folder where nodes keep it | Kept |
| `LastingTroubles.OneThatComesBackOnAllNodes…` compared the first coordinator with the last | It was wrong, since the role may come back | It looks throughout, as its sibling does |
| The check's `hung_disk_and_loss` waits until the hang is noticed | The old one was wrong: until then two witnesses of four are away, and P31 promises nothing. The new one adds the limit of 40 s, and fails on 8f2c6a8. It no longer asks for saves before the loss, which the episode `hung_disk` does | Kept |
| The check's `epochs_again` allows 30 s more if a step is recomputed | The old one was wrong by P17. The new one allows 75 s, and fails on 1c83617, which takes 159 s | Kept |

The changes in the last column have had no reviewer.

## A review of the changes after 3edceea

Testers who had not written the changes read each one.

| Change | Verdict |
| --- | --- |
| Three expected failures of W36 and U1 asked for the later run, and now ask that a command without `--run` is refused | Less than they asked. It is accepted, since the two mirror-image records are the same, so that no program could pass the old form |
| H24's expected failure asked that `--reuse` heeds another `--save-every`, and now asks for a refusal | Less than it asked. The refusal is checked strictly: three options, exit code 2, and an unchanged folder |
| The simulator's `stop` names its run if it is refused for a rival | It cannot catch a false refusal. Unit tests do |
| Three tests of links expect the other files beside the link's target | As strict |
| The Slurm test that loses half its machines no longer signals their ids later | Only its cleaning up has changed |
| `OverheardCallsKeepOutNeitherClientsNorPeers` asks for service before the flood times out | Stricter: it had passed without the fix. The author of the merge read this one |

## A review of the changes after ae355da

The reviewer had written none of them, and read every changed or removed test beside its successor.

### Milder, and put back

| Change | Verdict | What was done |
| --- | --- | --- |
| `UnmarkedDrain.NorIsOneThatCouldNotEvenWriteItsId`: the disk still fails at the restart | **Milder, and it hid a regression.** ae355da's manual promised this case, and it is real: `halo node` starts on a full disk with no id. Drained, and restarted with room, it got copies again | The test has its old form, and [the table is mended](node-table.md#a-folder-that-never-took-its-id) |
| A job's archive fails until two attempts are seen, in place of for 5 s | Milder: a job that gave up after three quick attempts would pass | Both are required. It passes |
| A kept step's archive hangs in a run with `--save-every=0`, in place of 20 | Milder: no periodic archive competes with the hung one | `test_nor_do_they_if_the_run_saves_meanwhile` has the old workload. It passes |
| Old data folders lose their record after `halo migrate`, in place of after a node's first start | Milder: nothing showed that a node has written its entries before it listens | Both ways, for three releases. They pass |
| An upgraded cluster's `verify` and history were checked for steps only, and its rollbacks not at all | Milder | The digests, and no rollback, are required again |
| `ForgottenBeforeAnUpgrade.AFormerWitnessCastsNoDoubtOnTheLatestRun` went with its suite | The property still applies, and had no successor | `ReleasedRecord.OfAFormerWitnessCastsNoDoubt…` |
| The fixture `dish` gives its last voxel a value of its own, so that a file without that row is refused | The old test was wrong: those files held the exact state. But nothing was left to check what they give | A new test cuts the file at every row, and wants the run's digest or a refusal |
| The `clang` stage was dropped | Milder. Code that sanitized builds leave out (the model's heap, freezing its memory, the threads' stacks) is run only as g++ compiles it | It is back |

### Less than before, and accepted

| Change | Why |
| --- | --- |
| `KeepsNoMachineFromTheSameImageFromASeat` is reversed | Its disk is, byte for byte, that of L3's expected failure, which demanded the opposite. No program passes both. The one that now holds loses nothing, and an image that is known to be shared is still tested |
| A former witness that still has the files of a long-forgotten run brings it back | The old rule could not tell that from a run that `recover` had lost, and hid both. The run returns stopped, and casts doubt on the latest run, so nothing is lost and no command guesses. Undone upgrades and unreleased commits went with their code |
| `test_other_releases.py` | It went with its code. `recover --gone` now takes the operator's word about a machine that runs another release, as about one that is cut off |
| An imported run's last two saves may share a pair of machines | The import has three copies in its place, which the six disks' test demands of the same three runs. Two losses can now cost more steps, but not the run |
| A job no longer kills and repeats a hung archive | The last step's archive must now be made *while* the other hangs. But a hang that never ends leaves `latest` at the step before it |
| `medley`'s default diffusion is halved, and blocks' grids have one sub-step | Blocks no longer take sub-steps. The old value is the case `two_sub_steps`, and the solver's random worlds have 2 to 6. ae355da gives the new pinned digest with the new value. What is really gone is the running ahead of such models |
| Tests of old solvers, old plug-ins and the warning of uptake | They went with their code |
| `Load.PluginsOfEarlierSavesStillFit` pins a new stamp, as `TheAbiChangesOnlyOnPurpose` | The ABI was changed on purpose. What the old stamp guarded, that saves still open, is now tested with each release's own files |

### Milder, and open

[The check of 0.2.0](independent-check.md#the-check-of-020) changed `drained_disk_returns` after it had reported P80. A drained node may now show as `DRAINING` for 30 s, and may write the model to its disk.
The first form was right by docs/faults.md, where a drained node "gets nothing", so these are two small faults of the system and not of the check. Neither loses data: the first errs towards keeping a disk, and
pieces and seats are still judged. The model is excused in every case, though it was seen only after a power cut.

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| The check's `recover` also names machines that earlier episodes destroyed without a drain | The old harness was wrong by docs/faults.md. It still names no drained machine and no living one |
| `test_a_node_that_has_run_keeps_its_data…` gives its first node an etcd, and waits for that process | The old one raced. The exit codes that follow and the assertion are the same |
| `ARunThatIsBeingHandedOnWaitsForALostMachine` cuts the leaver's power too | Its old input is `OrGoesOnWithItsDrainingNode`, which demands the right ending without the lost machine. The old demand to wait was H34 |
| N5's expected failure tries four more sizes | The first is still 5,000, the limit is still one rollback, and each must end rightly. N5 is open |
| Three copies of an import in place of two, in `test_unreadable_copies.py` and others | Each fault now strikes all the other holders |
| `RECORD_HEAD` in `test_damaging_coordinator.py` has the new format's byte | The same bytes and letters are damaged. The tests had failed, since they demand that the damage struck |
| `--as-is`, `id_`, `HALO_CXX`, the token, and other words of messages | The same assertions |
| The simulation is split into tests of ten seeds | Both lists were expanded: the same 1,449 combinations of seed, flags and paths that must be reached |
| `scripts/ci` | The limits of 1,800 s and 900 s, the fuzzers' time and seed, and warnings as errors are the same. Any job's failure fails the script |
| `tsan` at -O3 | We suspected it: clang 14 checks no access of a loop that it has vectorised for AVX-512 (0 checks in a small example). But the engine is built without the vectoriser. If that changes, this build must keep `-fno-vectorize` |

The reviewer's own changes have had no reviewer.

## A review of the changes after e8815fc

The reviewer wrote none of them, and read every changed line of `tests/`.

### Milder, and put back

| Change | Now |
| --- | --- |
| Two tests of `test_copies_of_inputs.py` pause an `--import`, where they paused a `--from`. One successor ran only in the long mode, and the power cut had none | The successor always runs, with and without a power cut. It also requires that the source was still listed at the fault, and is gone at the end. Both passed at once |
| `test_a_job_that_dies_at_any_stage_of_an_archive…` kept one of its ten kills outside the long mode | All ten always run. They passed at once, in 88 s of a loaded machine |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| Two tests of `test_treatments.py` give `--past-treatments` | Stricter. Each old assertion stays, and the same branch must be refused without the flag |
| `test_round_trips.py` no longer wants semicolons refused | They must give the clean file's state, and a mix with commas is refused |
| The hook of `test_notebook.py` is `Series.parse` | It still edits the source between the two runs, and now proves that it did |
| A job's ledger is compared only up to its last announced step | The step at which it is stopped is checked by its archive's digest. Rows are still required once each, with no gap |
| A position beyond a periodic wall is -0.0625, for -0.25 | The margin was narrowed |
| `abi_stamp`, `archived.hpp`, `checkpoint_stores.hpp`, `sample_state.hpp`, `diff_test.cpp` | Set-up, or a change on purpose |

The reviewer changed one more, which has had no reviewer: `test_a_sweep_outlives_lost_workers_and_a_killed_process` wants the killed run's right values, where it wanted NaN.

### Manifests as blobs, and the reconciler

These were read, and their C++ tests were not run by the reviewer.

| Change | Verdict |
| --- | --- |
| N5's test has lost the sizes from 5,220 to 5,490 | Accepted, on [its author's figures](bugs/n5-first-save-and-room.md#the-rest): two copies of those exceed all four disks' room. 5,000 stays, with the same limit, and eight uneven sets of disks are new |
| Four tests of `MetadataLimits`, and the refusal of too many kept steps | They went with the limit. Their successors require that the metadata grow with neither nodes nor kept steps |
| The sweep that fills the metadata has a longer name | It must still fill it, be refused, and fail no run |
| `…cannot_list_the_folder_of_a_last_copy` kills all four nodes, and removes every other copy | Stricter: the copy is now sure to be the last |
| `test_forget_frees_an_upload…` keeps a machine away | Otherwise the upload now goes by itself, which N1's test requires |
| The expected failures of N1, N2, H2, H32 and H33 | Now plain assertions, with the same limits |
| The history test counts three more files for each pinned save | They are its manifests. The count is still exact |
| The disk auditor and the simulated users | They also require each manifest |
| `expect_replicas_to_have_kept` read only the manifests that were left | Milder: it passed over a save that was deleted with its manifest. It now also reads the disks as they were |

## More changes

| Change | Verdict |
| --- | --- |
| The test of a last copy in a folder that cannot be listed now kills all four nodes, and removes any fourth copy | As strict. It had failed once, at a load of 120, with the node drained, and its logs were gone. A pause of 12 s after the first kill gives a fourth copy and that very failure; pauses of 0 and 1 s give neither. So a fourth copy explains it, and the drain was then right, but we did not see one in the run that failed |
| A sweep's killed run must now have the right values, where it was a failure | Stricter |
| The independent check counts each upload of an import apart | As strict: one of them must still be whole |
| The test of the documented way to a table reads the same file, with `060` and `-08`, as a parameter | It ran the recipe for a header, which is gone. It asks for the same four numbers, but no longer runs the document's own text |
| The simulated operator gives `recover` for a lost resume that a client only remembers (seed 800000036) | The test was wrong: on even seeds the operator read only the clients' file, which has no orders. A debugger showed that resume on no disk. The operator needs both a waiting client and an order that a strike took from every disk |
| The overwrite that is refused for too many kept steps is gone with that refusal | Slightly weaker: the two other cases are refused by the importer, and none by the coordinator. They share the rollback. 176,000 kept steps did not fill the metadata; a long string parameter might |
| The damaged coordinator aims at the metadata's format 3 | As strict |

## Credit, suspects, notices and recording

The reviewer wrote none of these changes, and read each test that was changed or removed after 2a723ab8. The C++ tests were read, and not run.

### Milder

| Change | What was lost | Now |
| --- | --- | --- |
| Three long tests of imports want the submission confirmed by its third copy, where they wanted it to wait | The expectation was out of date, but no test on real processes was left that shows the wait. In `test_abandoned_uploads.py` the third copy alone can satisfy the last assertion | In a new test all three replicas refuse the metadata file. It passed twice, and fails if `guards_submitted_files` always says yes. The two tests of `test_lost_replicas.py` count only the stale replicas' own copies, which is stricter |
| The sort planner's tests no longer count fast agents | They showed that nodes which differ a little anchor their agents in the same states, and that restless agents are not anchored in every step. That is now `plan_renewals`' work, and it has no such test | Open. Only speed depends on it |

Our first try at the import's test kept the third copy from being made, by read-only folders. The upload then never ends, since the client itself makes that copy.

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| The test of hopeless gaps deletes the import's third copy | The same situation as before |
| Three cases of `test_memory_in_transit.py` wanted a refusal, and now want the run to end well | As strict. The workloads and the bound on the peak are the same, and two larger ones must still be refused. They peak at up to 584 of 600 MiB, which leaves little slack. No test measures the peak of a step that is given up later than the first |
| A split export is read by `halosim.open_export` | Stricter: a missing part was an error only with HDF5 2, and a short or swapped part is new. Names and attributes are now those of the first part |
| The quarantine's test is the suspect table's | The same transcript, with one more assertion |
| `SlowNode.IsLeftOut…` wants no rollback | Stricter: at first it asserted nothing about them. It wanted one only while a slow node was shed by a rollback, and that design has gone |
| `HopelessGaps.AReplayDoesNotWait…` loses the history after the submission | The same limit, and the rollback's reason is now required. Nobody has run this form without the fix |
| `BetweenSteps.AKindThatNobodySees…` uses `plain_cortex` | The same assertions, which are about plain rules. None checks the size of an unseen kind on lanes |
| The random models record, and a table read past its end must warn | Stricter |
| The first save after a fault ends at 30 s, for 33 | Such a save is no longer paced. The tolerance is the same |
| The expected failures of H1, H2, H11 and H13 | Plain assertions, with the same limits |
| `lost_recordings` has other seeds | Its first thirty never lost a segment. They still run, in `recording`, and the new ones aim at segments |
| The nemesis, the users and the disk auditor | Only additions. Notices and recording have their own ranges of seeds, and draw nothing in the others |
| The search's oracle adds 0 for a bad term, and has eight more steps | All four words are still compared, and the old count covers only the old steps |
| Three planted bugs are rewritten | The same faults |

Timings have changed, so a seed that once failed need not give its old schedule any more.
`test_busy_node_on_one_core_is_not_taken_for_dead` is unchanged, but now passes only because it looks before its slow node is set aside.

### Code that was read with it

We found no wrong answer or race in three places where new features meet.

| Place | The fear | Why it does not happen |
| --- | --- | --- |
| A dry step in a run that records | The wrong state's rows or snapshot are stored | The stepper drops the plan's snapshots and that state's report, which carries the rows. Four such runs gave the reference's frames, and `test_uneven_memory.py` now has the case |
| A refilled slot | A peer's ghost keeps the id of the slot's last agent | Ghosts are sent before arrivals are merged, so the peer always sees the vacancy |
| The coordinator's thread | It uses a store that has been replaced, or an old answer deposes a new leader | Both carry the leadership's number, which the node's loop checks. This was not run under the thread sanitizer by the reviewer |

## From e8c394ef to aafa021b

The reviewer wrote none of these changes. No test was removed, and none is milder. Those that are no fault tests are in [eased-tests.md](eased-tests.md).

| Commit | Change | As strict? |
| --- | --- | --- |
| 20619929 | `test_busy_node_on_one_core_is_not_taken_for_dead` has two cases. With three copies the busy node must step. With two, as before, it may be set aside, but only for being slow | **Yes.** The old test was wrong to forbid that, since it is promised. Both cases forbid a rollback, and now also a dropped node |
| 278332a3 | `SlowNode.HandsItsRegionOver…` is renamed | Yes. Its body is the same |
| 5a030880 | Five files are split | Yes. As multisets, the lines removed and added differ only in namespaces, includes, comments and `inline` |
| 1ed85fbc | The registry's stale store can lose a commit | Yes. Only the new test turns that on |

The busy node's test was also run against two engines that take such a node for dead. Each cell is one try, on a busy machine.

| Engine | Old test | `needed` | `dispensable` |
| --- | --- | --- | --- |
| Unchanged | Had not ended when we stopped it, after about three minutes | Passes | Passes |
| A starved node's loop stands still for 7 s, once | Fails | Fails | Fails |
| A node that is sentenced as slow is dropped as silent | Fails | Fails | Fails |

All six failures are of the assertion that nothing was rolled back. We take it that the old test was waiting for a node that had been set aside, but did not look.
Neither form waits for the sentence, so a run that ends before it would miss the second fault. `SlowNode` does wait for it, in the simulator.
