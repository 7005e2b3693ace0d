# The independent checks of 0.1.0

The check of 0.2.0 is in [the journal](independent-check.md#the-check-of-020).

Someone who wrote none of the engine runs clusters of five to nine nodes on one computer, each node a process with a network address of its own. An operator
submits, stops, resumes, imports and forgets runs, while other clients watch, ask, read and intrude. Nodes, links and disks are struck in 68 kinds of
episode. All that the clients send and get, and what is on the disks, is held against the list and against `halo reference`. A seed fixes the models and the
episodes, but not their timing. The programs of this check are not in the repository; [those of `tests/promises/`](promise-sources.md#what-the-tests-check) work in the same way.

## At 3a68d03, seeds 3501 to 3510

Seeds 3501, 3502 and 3510 drew their episodes, and the others played chosen ones. Every kind was played. In all there were 36 clusters, 127 episodes,
702 faults, 40,015 requests, 377 runs and 25,227 saved steps, on a heavily loaded machine. The check of each of P1 to P7, P10 to P42, P49 and P50
also failed on a record that was falsified for it. The other promises were tried only with single cases of known bugs, and P53 to P75 have no checks of their own.

| | Promise | Checks | Result | Bugs |
| --- | --- | --- | --- | --- |
| P1 | digests equal the reference | 119,518 | **broken** in 3503 | W3 |
| P2 | ledger and observables equal it | 104,686 | **broken** in 3503 | W3 |
| P3 | no agent lost or duplicated | 469,301 | **broken** in 3503 | W2 |
| P4 | progress carries no results | 70,911 | held | |
| P5 | stop, resume, extend change no bit | 61,552 | held | |
| P6 | a run ends where the reference ends | 2,208 | **broken** in 3503 | W7 |
| P7 | archives and imports go on bit for bit | 32,594 | **broken** in 3501, 3502, 3503, 3506, 3507, 3508, 3509, 3510 | W3 |
| P8 | the reference follows semantics.md | single cases | **broken** | W4; W5; W12 |
| P9 | impure models are refused | single cases | **broken** | W1 |
| P10 | confirmed only on two machines | 105,529 | **broken** in 3501, 3503, 3508, 3510 | L3; L6; W3 |
| P11 | a confirmed step is never lost | 213 | **broken** in 3503 | L6 |
| P12 | an accepted run is never lost | 10,008 | **broken** in 3503 | L6 |
| P13 | model and import have their copies | 1,275 | **broken** in 3503, 3509, 3510 | L4; L6 |
| P14 | kept steps stay readable | 2,368 | **broken** in 3503, 3508 | L3; L6; W3 |
| P15 | bad copies are made again | 718 | held | |
| P16 | one name, one content | 59,804 | held | |
| P17 | what lost every copy is recomputed | 18 | held | |
| P18 | two machines cost one save at most | 2 | **broken** in 3507 | N2 |
| P19 | a drained node may be wiped | 147 | held | |
| P20 | forget deletes, for good | 21,502 | **broken** in 3501, 3508, 3510 | N1 |
| P21 | in order, no gap or repeat | 105,449 | held | |
| P22 | every due step is announced | 163,036 | held | |
| P23 | all are told the same past | 1,160 | held | |
| P24 | no answer is stale | 229,900 | **broken** in 3503, 3509, 3510 | L4; L6 |
| P25 | repeating submit is safe | 626 | **broken** in 3501, 3503, 3504, 3506 | L6 |
| P26 | one active run | 24,724 | held | |
| P27 | stop stops, and nothing else does | 17,021 | **broken** in 3503, 3510 | W8 |
| P28 | exports and archives are whole | 2,356 | **broken** in 3503 | W3 |
| P29 | verify tells the truth | 1,825 | **broken** in 3503 | W3 |
| P30 | exit codes and events | 40,873 | held | |
| P31 | the others go on | 30 | held | |
| P32 | a minority is silent | 1 | held | |
| P33 | nodes rejoin | 163 | **broken** in 3506, 3510 | H5 |
| P34 | goes on after a power cut | 13 | held | |
| P35 | every sound run finishes | 758 | **broken** in 3501, 3509, 3510 | L4. In 3501 the check was at fault |
| P36 | one bad node holds nothing up | 12 | held | |
| P37 | no node ends by itself | 702 | held | |
| P38 | waits, says why, goes on | 4 | held | |
| P39 | recover ends a wait | 28 | no answer in 3501 and 3502; held since | None: the operator had not named a machine that was lost earlier |
| P40 | no second bootstrap | 3 | held | |
| P41 | old saves leave the disks | 136 | held | |
| P42 | a faulty model fails its run | 11 | held | |
| P43 | balance and scale | one case | held; the efficiency is **not met** (X10) | |
| P44 | halo run | single cases | **broken** | L3; H9 |
| P45 | no file is overwritten | single cases | **broken** | L8 |
| P46 | bad imports are refused | single cases | **broken** | W3 |
| P47 | Python | single cases | **broken** | W7 |
| P48 | Slurm | single cases | **broken** | L7 |
| P49 | strangers get nothing | 1,738 | held | |
| P50 | files are private | 1,211 | held | |
| P51 | an import is only data | single cases | **broken** | S3 |
| P52 | the live page | 0 | not exercised | |

| Bug | What the check saw at that commit |
| --- | --- |
| L3 | `status` counts a copy on a disk that has just come back old or empty |
| L4 | After `recover` on one side of a partition, the other side answers without a run that the first has confirmed. When its replicas' disks have gone back to the upload, the confirmed import is deleted, and the run waits for ever: three times of three |
| L6 | `submit --from CLUSTER`, repeated, makes a second run. With `--forget-earlier` it deletes the first |
| W2 | A run that starts from an export, with the same seed, has 1,989 ids for 2,073 agents |
| W3 | An export of a model with readings, imported with `--from-step`, goes on to other bits. The saves of such a run then fail the checks of the disks too, which count the reference's agents |
| W7 | `submit --steps 40 --watch`, repeated after the run was extended, reports step 80 |
| W8 | A `stop` whose answer is lost also stops the next run |
| H5 | A node that restarts while it reaches no member of etcd does not rejoin |
| N1 | The files of a submission that `recover` or a power cut interrupted stay until `halo forget` names them (X15). That costs only room |
| N2 | A run that is done keeps no save before the last, as faults.md says. If two machines with both copies of a shard are then lost, it is recomputed from a kept step or from its start. That costs only time |

Two things were wrong with the check itself. Its operator named to `recover` only the machines that had just been lost, where [faults.md](../docs/faults.md#when-the-cluster-waits)
now asks for all that are missing; the cluster waited, and said which. And once it closed a wait for three saves after 5 s, having counted one that came just before.
Both were mended, and the episodes of the first were played again, in 3507 and 3508. Seeds 3504 and 3505 failed to stage the split upload, which 3509 and 3510 then did.

## At b18c2b6, seeds 3601 to 3606

Seeds 3601 and 3602 drew their episodes. The others played those behind the known bugs. That made 22 clusters, 86 episodes
and over 17,000 requests, on a heavily loaded machine. Not played: `kill`, `cut`, `cut_and_two_empty_disks`, `storm_and_empty_disk` and `unfit_joiner`.
Of the 132 single cases of the bugs F, K, L, W and S, 129 were run and held. These did not: L2 `storage/unreadable_record` (not set up), S2 `cluster/strangers_fill_memory:7410` (broken). The last one was not seen to end.

| Did not hold | Seeds | What the check saw |
| --- | --- | --- |
| P25 | 3602, 3603 | `submit --from CLUSTER`, repeated after its origin or another run was resumed, makes a second run |
| P37 | 3602 | A node whose data folder is removed exits with 1, since the fix of L5 |
| P24 | 3601, 3602, 3605 | After `recover` on one side of a partition, each side lacks the other's new run until they meet |
| P10 | 3601 | After such a split, and two disks that went back to the upload, the last step of the import's run was on no disk. Not explained |
| P6 | 3603 | A false alarm: the `resume` took effect late, and the run had not reached its ending. So no answer was lost, and the episode showed nothing |
| P20 | 3601 | Files of a run that is not listed stayed on the disks. Not explained; N1 looks the same |
| P1, P2, P7, P10, P14, P28, P29 | 3601 | One run went beyond the last step that the reference had computed, so the check had nothing to compare it with |

The check was changed in three ways. Its operator removes the file `drained` to call a drain off. Disks that go back to an upload keep the model and import
of the id that was confirmed. And it no longer names drained machines to `recover`, which could have hidden a wait for one.

## At 8f2c6a8, seeds 3701 and 3702

10 clusters, 45 episodes, 299 faults and 13,280 requests. Seed 3702 played the five kinds that the last check had not. Twelve kinds were not played, and no single case was run.

| Did not hold | Seeds | What the check saw |
| --- | --- | --- |
| P24 | 3701 | After `recover` on one side of a partition, answers lacked a run: during the split, and for 25 s after it, while the node with its metadata file was down |
| P37 | 3701 | A node whose data folder is removed exits with 1 |

The lost answer of a `stop` could not be staged. The two alarms of 3601 are explained. For P10, the episode had put back the disks that, by the placement, held both copies of a shard;
halo said so, and recomputed the step. P20 was N1, which any new bootstrap of etcd can cause.

## At cc04b9d, seeds 3801 to 3804

Seeds 3801 and 3802 drew their episodes, and played all 54 earlier kinds. The other two played 14 new kinds, and those that had been mended. In all there were 39 clusters, 184 episodes,
962 faults, 57,676 requests, 424 runs and 30,784 saved steps, on a heavily loaded machine. Each check in the table also failed on a record that was falsified for it.
The 17 single cases for P8, P9, P43 to P48 and P51 held. P52 was not exercised.

| | Promise | Checks | Result |
| --- | --- | --- | --- |
| P1 | digests equal the reference | 155,969 | held |
| P2 | ledger and observables equal it | 134,902 | held |
| P3 | no agent lost or duplicated | 587,229 | held |
| P4 | progress carries no results | 93,758 | held |
| P5 | stop, resume, extend change no bit | 91,356 | held |
| P6 | a run ends where the reference ends | 2,439 | held |
| P7 | archives and imports go on bit for bit | 33,452 | held |
| P10 | confirmed only on two machines | 136,039 | held |
| P11 | a confirmed step is never lost | 224 | held |
| P12 | an accepted run is never lost | 13,932 | held |
| P13 | model and import have their copies | 1,669 | held |
| P14 | kept steps stay readable | 3,866 | held |
| P15 | bad copies are made again | 1,084 | held |
| P16 | one name, one content | 85,729 | held |
| P17 | what lost every copy is recomputed | 34 | held |
| P18 | two machines cost one save at most | 3 | held |
| P19 | a drained node may be wiped | 202 | held |
| P20 | forget deletes, for good | 53,852 | held |
| P21 | in order, no gap or repeat | 135,775 | held |
| P22 | every due step is announced | 220,663 | held |
| P23 | all are told the same past | 1,470 | held |
| P24 | no answer is stale | 391,092 | **broken** in 3801, 3802, 3803 |
| P25 | repeating submit is safe | 725 | held |
| P26 | one active run | 39,240 | held |
| P27 | stop stops, and nothing else does | 31,441 | held |
| P28 | exports and archives are whole | 3,417 | held |
| P29 | verify tells the truth | 2,809 | held |
| P30 | exit codes and events | 58,784 | held |
| P31 | the others go on | 43 | held |
| P32 | a minority is silent | 2 | held |
| P33 | nodes rejoin | 225 | held |
| P34 | goes on after a power cut | 17 | held |
| P35 | every sound run finishes | 801 | held |
| P36 | one bad node holds nothing up | 21 | held |
| P37 | no node ends by itself | 970 | **broken** in 3802 |
| P38 | waits, says why, goes on | 4 | held |
| P39 | recover ends a wait | 24 | held |
| P40 | no second bootstrap | 4 | held |
| P41 | old saves leave the disks | 165 | held |
| P42 | a faulty model fails its run | 10 | held |
| P49 | strangers get nothing | 1,571 | held |
| P50 | files are private | 1,659 | held |
| P53 | runs outlive all metadata | 4 | held |
| P54 | metadata files are on two machines | 216 | held |
| P55 | recover names who is missing | 1 | held |
| P56 | two sides become one | 1 | held |
| P57 | no id or epoch again | 6,787 | held |
| P58 | only what is named is deleted | 3 | held |
| P59 | a machine to each voter | 29 | held |
| P60 | any links may be broken | 4 | held |
| P61 | a node that cannot load says so | 3 | held in 3804; in 3803 the check was at fault |
| P62 | joins and drains cost no rollback | 2 | held |
| P63 | unreadable copies are replaced | 25 | held |
| P64 | a disk may take no metadata files | 2 | held |

| Did not hold | What the check saw |
| --- | --- |
| P24 | Only after `recover` on one side of a partition: `status` lacked the other side's new run, during the split and for the 26 s in which the node with its metadata file was down (X14) |
| P37 | A node whose data folder is removed exits with 1 |

The new episodes lose all metadata or put it back, damage metadata files, plant files of no run, and break links at random. They also swap and clone disks, make them read-only,
lose 3% of all packets, restart each node with SIGTERM, and kill or freeze only etcd.

Two episodes had shown nothing in the last two checks, and were mended. The run of the lost `stop` used to end before the command reached it. And the node that cannot load a model no longer
started at all, since the fix of L5 needs what the episode hid from it; the new check of P61 showed that in 3803.

## While the last fixes came in, seeds 3805 to 3807

| Seed | Engine | Episodes | Did not hold |
| --- | --- | --- | --- |
| 3805 | 557cb06 | 28, of the new kinds and those behind P25 and P37 | Nothing. A node whose folder is removed now goes on |
| 3806 | 6d06594, with the proxy before etcd | 74, of all kinds | P24, as above. Once the operator did not name a drained keeper to `recover` after all metadata was lost, and the cluster waited and said so |
| 3807 | 240d4dd with the fixes of L3, L4, H3 and N2, but not those of H2, A3 and A4 | 33, with every kind that puts the metadata at stake | P18, P24 and P41, below |

- **P18.** Two machines were lost, and a finished run that was not the latest was then resumed. It was recomputed from its start, since only the latest has a save to fall back on (N2).
- **P24.** Four answers during a split lacked the other side's run, where there had been about a hundred.
- **P41.** In 3 of 11 clusters, shards of a finished run's save before the last were still on the disks a minute after the next run had ended. That costs only room. In the two whose records we read, the next run had been resumed, and only a submission makes earlier runs give up that save while there is room.

For 3807 the check was changed to read format 3, and to let one finished run keep one save before its last.

## At b7b70b9, seeds 3811 and 3812

30 clusters, 139 episodes of all kinds, 753 faults and 38,343 requests. No bit was wrong, and nothing was lost. Of 181 single cases, 180 held in one try, and one cannot be set up.

| Promise | Seed | What did not hold |
| --- | --- | --- |
| P24 | Both | Five answers lacked the other side's run in the episode that gives `recover` on one side of a partition (L4) |
| P30 | 3812 | While the cluster said that it was behind, `halo status --timeout 2` did not end |
| P33 | 3812 | That wait was for one absent node, and lasted the 130 s that the check allows |
| P39 | 3811 | `recover --timeout 20` never took effect, since it is withdrawn just before the keepers have listened for their 20 s |
| P41 | Both | Three times, a step that is not kept was still on the disks after a minute. We have not looked whether each was a save before the last |

## At eec5412, seeds 3901 to 3907

67 clusters, 319 episodes of 65 kinds, 1,866 faults and 92,473 requests. No digest or ledger row was wrong, and nothing was lost while a sound copy was left. Of 190 single cases, 185 held.
P43, lost unsynced writes and skewed clocks were not played.

| Promise | What did not hold |
| --- | --- |
| P3, P28 | The parts of an export overlapped, and missed agents, when the step was recomputed between them (W14, new) |
| P24 | After `recover` on one side of a partition, each side lacked the other's runs and steps (L4) |
| P30, P39 | `status --timeout 2` did not end, and `recover --timeout 20` never took effect |
| P20 | The files of a submission that was never accepted stayed (N1) |
| P18, P19, P36 | The single cases of N2, L3 and H10 |
| P41 | Twelve times a finished run kept the save before its last, after another was resumed. P18 needs that save, and it does not grow with the steps. Since N2's fix every run keeps it while there is room, and later checks allow each run that one save |

Four alarms were the check's own mistakes. One `export` died of a SIGTERM whose sender was not found. Once a run stood for 52 s, against a case's 45, while it waited for lost copies and recomputed them, as P17 allows.

Three more testers read the core, the clients and the operator's tools at that commit, and attacked them on real processes. Their finds are L10 to L12, W13 to W22, H12 to H20, U1 and U2 in [the table of bugs](status-of-0.1.0.md#the-bugs).

## At 8b0ce5d, seeds 3911 to 3913

22 clusters, 101 episodes of 64 kinds, 545 faults and 33,004 requests, on an overloaded machine. No bit was wrong, and nothing was lost. 147 single cases held, and there was no time for 43.

| Promise | What did not hold |
| --- | --- |
| P20, P24, P27 | Only in the episodes that give `recover` on one side of a partition (L4): that side lacked the other's runs, steps, stops and forgetting |
| P31 | One alarm, in which the check asked for three saves in a window of 2 s and saw two. The run was going on |

Seven more testers attacked the fixes that were made after eec5412. They found U4, H21 and H22, and many faults of those fixes, which the journal has with each bug. One fix was undone.

## At 863e755, seeds 3921 to 3923

23 clusters, 108 episodes of 65 kinds, 614 faults and 38,636 requests. No bit was wrong, and nothing was lost. P20, P24 and P27 broke, only in L4's episode. 116 single cases held, and there was no time for 74.

## At 227b633, seeds 4001 to 4009 and 4020

39 clusters, 165 episodes of all 65 kinds and 1,095 faults. No digest, row of a ledger or observable was wrong, and nothing that was confirmed was lost. All 190 single cases were played twice.
27 are new, for P42, P43, P49 to P52, P70, P75, racks, a power cut that drops unsynced writes, and the time limits of P17, P20, P30 and P54. Most of the new ones have not been shown able to fail.

| Promise | What did not hold |
| --- | --- |
| P24 | In L4's episodes |
| P20 | N1. And a finished run keeps the save before its last, which P18 needs |
| P14, P17 | A kept step that has lost every copy is not recomputed while a run is active (H33) |
| P37 | One node ended with code 0 and no word, as after SIGTERM, which no episode sends. It is unexplained, and did not recur in 15 more storms |
| Others | The known issues of that commit, whose own tests were played |

Three more testers attacked the core, the clients and the operator's tools. Their finds are L13, W24 to W29, W35, W36, H23, H24 and H29 to H33 in [the table of bugs](status-of-0.1.0.md#the-bugs). That a run which is resumed with no saved step waits for its `--nodes` again was reported too, but is [as documented](../docs/cluster.md).
One of them also reviewed [the metadata files](entries.md), with 13 kills at the moment of confirmation and 37 random disasters of the metadata on seven nodes, and found no loss.

## At 916437c, seeds 4031 to 4033

21 clusters, 103 episodes of all 65 kinds, 563 faults and 31,318 requests, on an overloaded machine. No bit was wrong, and nothing was lost. One run was stopped as too slow to wait for.
Of the single cases 216 held, 12 showed known issues, and one could not be set up.

| Promise | What did not hold |
| --- | --- |
| P27 | In one episode that gives `recover` on one side of a partition (L4), a stopped run was called active |
| P20 | N1 |
| P14, P17 | H33 |
| P3, P15, P19, P24, P31, P35, P41, P70 | Only in the tests of known issues |

Six more testers attacked the fixes that were made after 227b633. They found H34 and many faults of those fixes, which the journal has with each bug. Two parts of fixes were undone.

## At 3edceea, seeds 4041 to 4045

Seeds 4041 to 4043 made 18 clusters, 83 episodes of all 65 kinds, 444 faults and 24,102 requests, on an overloaded machine. Of their 137 runs, six were stopped as too slow to wait for.
No digest, row of a ledger or observable was wrong in 60,348 `saved` events, and nothing that was confirmed was lost. Each check of the records also failed on one that was falsified for it.
Of 230 single cases 216 held, and 14 showed known issues. No new bug of the engine was found.

In seed 4044 the calendar clock of each node, member of etcd and client jumped every 1 to 7 s, by a second to 40 years or back to 1970, and each start of a node drew a new origin for its monotonic clock.
That made 6 clusters, 27 episodes of as many kinds, 119 faults and 16,710 `saved` events, and showed only known issues. Cases for the time limits of P17, P20, P30 and P75 held with such clocks too.

| Promise | What did not hold |
| --- | --- |
| P24 | Ten answers in 4041 and 4044 lacked the other side's run or steps, in the episodes that give `recover` on one side of a partition (L4) |
| P20 | The files of a submission that was never accepted stayed, in 4044 (N1). And a finished run keeps the save before its last, which P18 needs |
| P14, P17 | A kept step that has lost every copy is not recomputed while a run is active (H33) |
| P3, P7, P15, P19, P28, P31, P35, P36, P41, P45, P70 | Only in the tests of known issues: L3, L17, W2, W4, H1, H2, H13, H24, H32, A1 and A2 |

One alarm, for P35, was the check's own mistake. It closed a wait for three saves too soon, since it read the clock twice for one event, while the run saved four steps a second. That was mended, and seed 4045 played the episode again.

These cases are new, and held. None has been shown able to fail.

| Promise | Case |
| --- | --- |
| P1 to P3, P11, P43 | `cortex` at scale 0.05 with seed 4041, on eight nodes, of which one was destroyed with its disk after step 500: the coordinator, another node, and the coordinator while clocks jumped. Each run went back only to step 500. All 20 digests and 1,000 rows were the plain reference's, to 48,216 agents and `d10c9cb2e6d48bf194132f40c841932b` |
| P20 | The upload of a client that was cut off left the disks after 16 s, and that of a paused one after 300 s. When it woke, it failed and said why |
| P37 | Only SIGINT and SIGTERM end a node with code 0, and no end of its etcd ends it |
| P44 | `halo run` restarted a dead node, saved on Ctrl-C, left no process when it was killed, and went on with its old model on one, four and two nodes |

The node that ended with code 0 at 227b633 now has a likely cause outside the engine. At both commits, a long test in `test_slurm_job.py` sends SIGTERM to the id of a process that it has killed two minutes before, and on that
machine ids came round about as fast. A node that we gave such an id ended in just that way, two times of two. That this happened in seed 4004 cannot be shown.

Not checked: H11, the known issues that have only unit tests, P75's lower bound of 2.5%, and P43's scale and its "a machine more does not make it slower". No monotonic clock jumped or ran fast in a living process.

## At 1920594, seeds 4051 to 4055

Seeds 4051 to 4053 made 15 clusters, 69 episodes of 64 kinds, 366 faults and 18,555 requests, on an overloaded machine. Of their 141 runs, three were stopped as too slow to wait for. Seed 4055 played the last kind, `one_link`.
No digest, row of a ledger or observable was wrong in 55,932 `saved` events, and nothing that was confirmed was lost while a copy was left. Each check of the records also failed on one that was falsified for it.
Of 235 single cases 223 held, and 12 showed known issues. No new bug of the engine was found.

| Promise | What did not hold |
| --- | --- |
| P24 | Eight answers in 4052 and 4053 lacked the other side's run or steps, during the partitions on one side of which `recover` is given (L4) |
| P35 | Once, in 4052, one new step was saved in the 120 s in which the check asks for three: see below |
| P20 | The files of a submission that was never accepted stayed, in N1's test. And a finished run keeps the save before its last, which P18 needs |
| P14, P17 | A kept step that has lost every copy is not recomputed while a run is active (H33) |
| P3, P7, P15, P19, P28, P31, P35, P41, P45, P70 | In the tests of known issues: L3, L17, W2, W4, H1, H13, H32, A1 and A2 |

The alarm for P35 came after five of seven machines were destroyed, and the operator then stopped the active run and resumed two runs in turn. Two lost histories were recomputed first, which took 37 s (X8).
Each resumed run then waited its own 30 s for the lost machines, although they had been named to `recover` (P17). The first ended with the right bits. The second was being recomputed when the check gave up, so it was not seen to end.
Seed 4054 played that episode again, with fewer runs, and all held.

Not checked: H11, the known issues that have only unit tests, P75's lower bound of 2.5%, P43's scale, and clocks that jump. H2's test of a slow coordinator, which takes a race, did not show it this time.
