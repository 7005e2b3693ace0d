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

**Since then** the first and third defects are mended, and the second is narrowed ([bugs.md](bugs.md)). The last two are open, and the eased tests have not been put back.
