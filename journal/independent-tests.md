# Independent tests since 0.2.0

Each test had the code, the promises and the known bugs, and nothing from those who wrote the fixes. A find counts once it has repeated on the real programs, and passed without its trigger. Each is a script in [tests/cases](../tests/cases).

| Part | Commit | Minutes | Lost data | Wrong answer | Hang or crash | Broken promise | Of those, made by a fix |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The cluster under faults, and storage | 3a395005 | 60 | 0 | 1 | 3 | 12 | |
| Files in and out | 3a395005 | 60 | 0 | 15 | 0 | 10 | |
| Backup and restore | 3a395005 | 60 | 4 | 3 | 1 | 7 | |
| The fixes of the coordinator | 828c1c78 | 25 | 2 | 0 | 1 | 4 | 2 |
| The fixes of batch jobs | 828c1c78 | 20 | 3 | 1 | 0 | 1 | 2 |
| The fixes of models and of missed doses | 828c1c78 | 20 | 0 | 8 | 0 | 5 | 9 |
| The fixes of the solver and the libraries | 828c1c78 | 15 | 0 | 3 | 0 | 2 | 3 |
| The fixes of files and Python | 828c1c78 | 15 | 2 | 8 | 0 | 4 | 8 |
| Models, lanes, search and links | cac5c565 | 55 | 0 | 6 | 1 | 6 | 3 |
| Python from the wheel, and files | cac5c565 | 55 | 2 | 11 | 0 | 9 | 1 |
| Batch jobs, and the record of clients | cac5c565 | 55 | 2 | 2 | 1 | 2 | 2 |
| The fixes of identity, upgrades and Python | 41b25b8e | 25 | 0 | 9 | 1 | 5 | 9 |
| The fixes of storage, stalls and security | 41b25b8e | 25 | 0 | 0 | 3 | 4 | 4 |
| The fixes of zeroing and of the solver | 41b25b8e | 25 | 0 | 7 | 0 | 4 | 5 |
| Cells, neurites and substances against closed forms | b386da59 | 62 | 0 | 8 | 0 | 3 | 2 |
| Clients under faults, and their record | b386da59 | 60 | 0 | 1 | 2 | 12 | 3 |
| Upgrades from the four releases | b386da59 | 66 | 1 | 3 | 1 | 4 | 3 |
| The fixes of identity, jobs and files | 06d5f0bf | 32 | 3 | 1 | 0 | 3 | 7 |
| The fixes of storage and stalls | 14a03954 | 28 | 1 | 0 | 1 | 3 | 4 |
| The fixes of models and of the libraries | 06d5f0bf, 97f2d31b | 28 | 0 | 9 | 0 | 4 | 9 |
| The cluster under overlapping faults, and its record | a9034e0a | 59 | 0 | 0 | 0 | 6 | 0 |
| Researchers' models, files and Python | a9034e0a | 55 | 0 | 12 | 0 | 2 | 2 |
| Archives, upgrades and batch jobs | a9034e0a | 48 | 1 | 4 | 2 | 6 | 5 |
| The fixes of branches and jobs | f3e9473e | 31 | 1 | 1 | 0 | 1 | 2 |
| The fixes of models and of the solver | f3e9473e | 31 | 0 | 2 | 0 | 4 | 6 |
| The fixes of the cluster and of Python | f3e9473e | 31 | 1 | 2 | 1 | 1 | 5 |

Three bugs were found twice, one of them the lost log of a model. The fixes of what the last three tests found have had no independent test. One broken promise that the test of 14a03954 found is of security.

The first also checked a record of 59 runs and 6,783 commands, under 226 faults, against the promises. All 24,778 digests were right, 11,665 `saved` events came in order, and none of 10,306 answers was stale.
It did not check tmpfs, shared storage or most bounds on time.

The test of batch jobs did, with 88 runs, 13,604 commands and about 265 faults, against 119 of 205 promises, many only in part. No digest or row was wrong, no answer stale, and no bound passed.
Of its 118 jobs under 176 faults, every archive was the reference's or had been damaged on purpose. Sixteen more ran under real Slurm.
The test of models wrote thirty, of which 29 agreed everywhere and one was rightly refused. All its 515 random worlds equalled the reference.

The third record had 88 runs, 15 of them with 2.1 million agents, 9,014 commands and 287 faults. It covered 83 promises, most only in part. No digest or row was wrong.

The fourth had 160 runs, 12,057 commands and 611 faults, most of which overlapped, on disks, tmpfs and shared storage. All 31,635 digests were right. One run went back behind a confirmed step, after both its copies were lost.
It covered 87 promises. Of the others, 91 are about models, files, jobs, releases, security or speed, and there was no time for 27. The same check on f3e9473e, with new seeds, had 48 runs, 4,007 commands and 198 faults, and found nothing.
Both flagged `saved` events on mixed storage, where `machines` counts durable places, as commands.md says.

## An independent test of `integrate`

It tested cbcca8e6 from the manual: 16 systems such as the repressilator, Goodwin's, NF-κB, Hodgkin and Huxley's and Robertson's against SciPy; 212 pulses and random expressions of every function against sums; and 60 forms of stops. Each was also run with 0.3.0.
One model with every function, floats, bounds and `when` had the same digest on lanes, in a plain rule, on three nodes, with both compilers and in the reference. A run of 0.3.0 went on with the warning that results may differ.

| Find | Class | Now |
| --- | --- | --- |
| A formula leapt over the pulse (1 - *t*²)^512 in 9 of 30 tries, if it was written with small powers. 0.3.0 was right | Wrong answer, new | Mended: a product of over 32 factors must stay within a factor of 3 |
| Notches were passed with *K* up to 0.01, where the manual said 10^-5: nearly always if their sides were level or their rate only touched 0 | Wrong answer, also in 0.3.0 | [Mended for formulas](cheap-equations.md#intervals-on-the-long-way), but for 1 in 1,800. The narrowest now fail loudly. Listed for other rates |
| A steep but smooth switch added 400 times the tolerance, and a root of nearly 0 added 280 | Wrong answer, also in 0.3.0 | Listed |
| `==` and `!=` did not compile in a formula, and the message spoke of functions | Confusing | Mended |

## An independent test of models in Python

It tested 3d216be2 from the manual, with a build and not the wheel. Of 11 published models, written as one would in Python, one was accepted as first written, and all after at most six rounds of edits.
All then passed `halo check`. On two nodes, five equalled NumPy or SciPy over one step, and two came near a closed form: the mass of a secreted substance, and an epidemic's final size. Four had no oracle but CPython.
Of 153 small functions that were meant to mislead, 95 were accepted, and were run on 36 pairs of inputs. Eight of those failed loudly or were left out. The others were compared with `interpret`, and unless they drew random numbers with the same function on plain objects.
Another 45 small models, edits after an import, a notebook's cells, `resume`, `--from` and a sweep were tried. No translated run differed from `interpret`. The first two finds were shared by both, so `halo check` could not see them.

| Find | Class | Now |
| --- | --- | --- |
| After `old = self.levels` and `self.levels = integrate(...)`, `old` had the new values, so a difference of the two was 0. Likewise for records | Wrong answer | Refused, with the copy to write. Under CPython `old` keeps its values |
| `Model.rate = 4.0` or `Cell.energy = 100` was ignored if the class had been run before, and obeyed if not | Wrong answer | Mended: each run reads the classes anew |
| A `step` of the model, as Mesa has, was never called, and `self.die` with no brackets did nothing | Silent | Refused |
| If a rule failed, `halo check` ended before CPython ran, so `print` and `pdb` did nothing just when they were wanted | Confusing | Mended |
| Ids could not be ordered, and the refusal said to compare ids. Messages had no truth and no `len`, and each refusal suggested the other | Confusing | Accepted |
| Refusals that gave no way on, or a wrong one: `float(x)` for a tuple, a text or an observable; a function that `halosim.lang` lacks; declaring `position`; "a float cannot be called" for `initial=1.0`; "one of the kinds, and not A" after a notebook's cell was run again; and others | Confusing | Reworded |
| `log(-1)` is NaN where `sqrt(-1)` fails. A `raise` does not fill in its f-string | Confusing | In the manual |
| One NumPy constant makes every sum of two bools in the model a refusal | Loud | Only reworded |
| Forms that researchers write first are refused | Loud | The manual says what to write instead, and [the journal](python-models.md#what-is-left) lists them |

## Profiles, and memory that follows the agents

A test of 22258a89 used both from the manual, with models of its own. It found no wrong bit and no loss. Planted costs of 1 : 2 : 1 came out as 15 : 28 : 15, and the parts agreed with `perf`.
Profiles during kills of every node, a pause, saves and a stop failed no run. Of some 35 forms of clumps, additions, mass moves, threads and wide worlds, all that ended had the digest of 0.3.0 or of the reference, where that was computed.
None that was tried on both ran only on 0.3.0. In single runs on a busy machine, the worst of the longer ones took about a tenth more processor time.

| Find | Class | Cause, and the cure |
| --- | --- | --- |
| Two nodes with substances at 1.03 of their budget stepped to the end, but after one restart waited for machines for ever. So did 0.3.0 | Hang | A run stops at 1.1 of the budget, and a restore asked for 1.0. On no fewer nodes it now accepts 1.1 |
| 6,000 agents in a clump, each writing to all others, took 655 MiB under a limit of 512. So did 0.3.0 | Broken promise | Memory was looked at only after a page of rules. It now is after each MiB of messages and children too: 500 MiB |
| An interrupted profile held up all others for its whole time, up to an hour | Hang | It counted as abandoned only after its end. Ten seconds of silence now do |
| After a run had ended, its profile went on, and showed that time as waiting. This was found in the code, and shown only on simulated machines | Confusing | The coordinator now ends it |
| A profile in a run's first second showed the rate of one node in three, and did not say so | Confusing | Heartbeats lag. The stepping nodes are counted again at the end |
| Lines of Python began with `/proc/self/cwd/` | Confusing | That is the compiler's name for its folder, and is dropped |
| Under `ulimit -i 0`, all time was shown as waiting | Confusing | No timer could be made. That is now an error |

Left as they are: a local run that ends during a profile gives none, and so does Ctrl-C. Nine million messages, which count as 622 MiB of state, are refused under a limit of 2 GiB, and the refusal does not name messages.

## Heirs, adoption and stand-ins

It tested them from the manual, on five builds from before they landed, the last of which had all mends up to the link of a dismissed heir. Each of 287 runs had a fresh cluster of 4 to 7 real nodes,
with 1 to 3 threads, up to two spares, and links of 1 to 12 ms. The 14 workloads had links, messages, grids, readings, triggers, a substance, long moves and recording. Most had a few thousand agents, and the largest 30,000.
Of 2,079 faults, 215 were aimed into a hand-over, an adoption or a replay, and about 190 came before the first save. The logs show 350 hand-overs, 329 adoptions and 364 replayed regions, 26 of them from the first state.

| Promise | Checked | Broken |
| --- | --- | --- |
| P1, P5: digests are the reference's | 17,067 | 0 |
| P2, P3: each row of the ledger and the observables comes once, and is the reference's | 914,755 | 0 |
| P10, P21, P22: saved steps come in order, none is left out, and each names two machines | 14,616 | 0 |
| P11: no recovery goes behind a saved step | 815 | 0. One run recomputed a step, after three disks were wiped in 9 s |
| P23: a late watcher is told the same past | 329 | 0 |
| P94 to P96: exports of recordings are the reference's bytes | 1,152, with 91 million rows | 0 |
| P15, P17, P28, P29: an archive is made, and `verify` comes to pass | 283 | 0 shown. In 16 runs an export or the archive found no copy of some rows. In the eight that were traced, two machines had been lost within about 10 s. In 15 `verify` then passed; the last was ended while it was recomputing |
| P19, P27, P98: drains and stops succeed, and SIGTERM ends a node in time | 233, 309 and 297 | 0. One signal came before its node had started |
| P35, P37: no run stalls or fails, and no node ends by itself | 287 | 2 stalled: the third find. Two rightly ended for lack of memory |
| P98, P101, P102: a coordinator with notice and a spare repeats no step | 40, and 70 after the mends | 7, and then 0 |
| P103: a killed coordinator is replayed, after the mends | 13 | 0. Two rolled back, since a save might have been complete |
| A reader that pauses for up to 45 s keeps its step | 6 | 0 |

The campaign's nine clients and 23 checks also held under 163 overlapping faults, with full disks and power losses, and compared 7,027 digests. Nearly all of those faults ended in a rollback.
Not checked: nearly full and hung disks, racks, a coordinator's slow link, frames of several parts, more than a dozen nodes, and any speed.

| Find | Class | Now |
| --- | --- | --- |
| A spare that became the coordinator took a healthy node for lost, since it counted the members. That cost a replay or a rollback, after a notice and after a kill | Broken promise, new | [Mended](adoption.md) |
| An heir that was the coordinator took over while it stored a manifest. A healthy node "could not be reached", and the run rolled back. Seen twice | Broken promise, new | Mended, and not seen since |
| A run with `--nodes` that is resumed before its first save waits for a lost node, beside idle spares | Stall, new | Mended: spares count once an epoch has had that many nodes |
| A save, and with it the run, stood still for 10 s while an heir restored from it | Seen once, on the first build | Not explained |
| A watcher often hears nothing for 5 s after a coordinator passes its role on | Delay, against no promise | As it was |

## Tests that were replaced

Each was read by someone who had not changed it.

| Test | Why | The review |
| --- | --- | --- |
| The limit of a dragged encore | It failed [with no fault](errors-that-add-up.md#the-cost-on-slow-machines-and-a-limit-that-was-wrong) | Weaker at first, and then bounded as asked |
| `test_storage_kinds.py`, with one disk | It required memory to be counted as a disk | It had lost its check of the second copies, which is back |
| `test_full_disks` | Its full disks were tmpfs, which now counts as memory | As strict, but a full tmpfs is no longer tried |
| Four in `test_treatments.py`, and one in `test_continuing.py` | They required branches to pass [on a sample](past-treatments.md#declared-doses-are-computed-whole) | No wrong answer gets through, but those branches were harmless: a cost |
| The upper layer's share of `network`'s synapses | Axons now also connect to late dendrites | One review called the new bound weaker. With an independent matching beside it, a second called it stricter |
| The solver's pinned digest, `medley`'s grid, and counts of sub-steps and cycles | Results changed | Justified |
| The random models' curves, and `arbors` | The old inputs now rightly fail, or pair again | Slightly narrower |
| `migrate` of a cluster of 0.2.0, which is new | It has nothing to migrate | Stricter |
| The dragged pace, from one encore | It took too long | As strict as from several. The allowance itself is looser than in 0.2.0 |
| The growth in `run_fails_while_node_is_off_after_sigterm` | Only a forecast had outgrown the nodes | As strict |
| The simulator's overtime | It failed [with no fault](bugs/ten-failing-schedules.md) | Weaker: two minutes for one, where rows take that long. The review asked for a fixed 90 s. The limit is now fixed, but one seed has gaps of 114 s. A minute with no saved step must now store rows, and the next must save |
| Four of `LastingFaults` | They required a sound run to fail | As strict for clusters. A local run's failure has its test again |
| `OrdinaryDishesKeepTheirBits` | 11 of 27 steady dishes have new bits | Weaker: those are no longer pinned |
| Three tests of mixed storage | Steps in memory are now withheld | Weaker at first, and restored as asked |
| Tests that were given `--allow-memory`, `--seat-drained`, `--past-treatments` or `allow_failures` | New refusals | As strict, or stricter |
| Skipped locals, passes, lanes in the clear, lost metadata, and Spin's old and empty disks | They pinned bugs | Stricter |
| The grid that is too large to eliminate, and the ABI's stamp | 64³ voxels are now solved, so 130³ must fail. A parameter has one more member | Not reviewed |
| Two planted mistakes for Spin, which keep the old quorum | The new one hides one of them | Not reviewed |
| The simulator's mixed storage | A cluster with fewer disks than copies now needs `--allow-memory` | Weaker at first. Now only so many nodes get it as there are too few disks, and no step may be confirmed in memory while there is one disk |
| `test_one_metadata_file_among_damaged_ones...`, with no watcher | The runs would now be rebuilt, and then rightly forgotten | Weaker at first. Now those files are moved to the third machine, and none is excused. The old damage is tried too, and must rebuild the runs |
| The grid that is too large to eliminate, again | The bound is now 512³ voxels | Weaker: it asks the check, and not a step |
| `test_files_without_a_metadata_file...`, and three tests of rebuilt runs | Sketches are new | Weaker at first. They now also run with the earlier timing, and with sketches |
| `files_on` in `metadata_files_test.cpp`, and the stored run with two draws | Sketches are replaced, and both compilers now draw alike | Slightly weaker. A sketch may now go only for a later one |
| Cases that were given `HALO_ALLOW_MEMORY`, the late salt, `forget` beside an absent machine, and the rest | They pinned bugs | As strict, or stricter |
| Three cases of a pending stop | They were [now and then not set up](bugs/stop-beside-a-frozen-node-was-not-set-up.md) | As strict for their bugs |
| The simulator's surplus deletions and last stop, the damaged metadata files, `files_on`, and the stored run with two draws | Reviews had called them weaker | Stricter than before, and the first two about as strict as in 0.2.0 |
| The simulator's overtime and mixed storage, again | Likewise, and six new schedules failed | Overtime is stricter, but still weaker than in 0.2.0. Two new allowances are narrow: nodes in memory restart on disks when the faults end, and disks that were once missing go on excusing copies |
| Three long tests in which a replica refuses the metadata file | Its sketch shows that the run is missing, so the cluster rightly waits for a second `recover`. They now require that, and give it. Two of them then find the run rebuilt | As strict on data. It asked for a check that `status` is refused first, which is there now. It did not see the check of the rebuilt run |

### After 0.3.0

| Test | Why | The review |
| --- | --- | --- |
| `LastingFaults.OneThatComesBackOnAllNodes...` | It waited for the client to hear of a step up to 45 after each damage | As strict on what is promised. It no longer demands a rollback after each damage, and 2 of 14 rightly cause none, since they hit only messages that are ignored. Those count against its bound of 20 |
| `second_try_of_a_checkpoint_drops_the_last`, `failed_save_ends_all_checkpoints`, and two of `FarApartFaults` | A failed checkpoint is now dropped | Stricter: the first looks at every later epoch, and the last two allow no rollback. A dropped checkpoint is logged once, so the first still awaits a second try |
| `meter_of_a_perfect_source_drifts` | Its error is rounding, whose bound is now stated | Weaker at first: a bound for each step let 1,000 steps drift by 4 · 10^-7, where the control had allowed 10^-10. That limit is back, and the small unit's drift of 5.3 · 10^-8 may not pass 6 |
| Tests that were given `--from-here`, `--as-is` or `HALO_CXX` | halo now asks | As strict, or stricter. Each keeps its check, and the refusal without the word is tested |
| The random programs' form that read a record after its field was replaced | It pinned a wrong answer, and is now refused | Not reviewed. The new form stores a record in its own field, changes it through another name, and reads a copy |
| `old_archive_takes_any_source`, and the tests of what hinted at an option | halo asks for the options, and no longer searches | They follow the new behaviour. A wrong source with stated options is refuted only by `verify --sample`, as before |
| Compound suspensions, a g++ without plug-ins, statics in unread code, and the ratio of floats | They are refused now, or were no bug | As strict. The old forms of statics still run, in a system header and in a library |
| The scheduler, joined unit tests, joined and cached clang-tidy, and asan's short stacks | Cheaper tests | As strict. Of 3,323 tests of pytest, the 20 whose names are gone were renamed or replaced as above. The joined files have all 1,442 test macros, a leak is still found with two frames, and a batch fails if a listed test does not run |
| `test_so_it_may_if_they_would_take_that_node_past_its_limit` | The earlier cells no longer pass the limit, and a client hears of no recovery before the first state | Twice the cells are fair. With no step of rest it was weaker at first, since one node's own log did. The coordinator must now end the epoch for that cause, and the digest must be the reference's |
| `SlowSteps.ArePlannedOnlyAMinuteAhead...` | One step is planned after a fault, and no longer two | As strict: both values are exact, and the first is lower |

The same review used `halo reclaim` against a mock to replace seven machines, with no rollback; lost, cut off or paused a rack five times; and filled the disks under checkpoints. All digests were the reference's.
In the model cache it found [three stale hits](bugs/stale-hits-of-the-shared-assembly.md).

### Heirs, adoptions and replays

An independent review read every change to an existing test, auditor or promise, and ran the earlier form of three tests.

| Test | Why | The review |
| --- | --- | --- |
| Tests that restart or replace a lost node, and were not edited | That is now a replay, of which clients hear as they do of a rollback | Weaker with no line changed. Of 50 such tests, five had come to see no rollback at all: two of `History`, and one each of `Heirs`, `RecoveryCost` and `DroppedCheckpoints`. They now play both. Some cases of `FaultInAHandOver` are replays too, and its others still roll back |
| `OneLostNode` | A save that may be complete costs a rollback | Weaker at first: that way out checked only the result. It now requires one rollback and every save, and the earliest loss may not take it |
| `FaultInAHandOver` | The leaver may die after its digest has arrived | As strict. No rollback is allowed only if the heir has sent a frame, and a new case loses the digest and requires one |
| `ARunThatIsBeingHandedOn...` | With no deadline the coordinator now passes its role on, and the run finishes on the two nodes left | As strict for a run that halts, but the old sequence was no longer played. `ARunOutlivesAResignedCoordinator...` plays it |
| `...AFaultThatNoLostNodeExplains` | A damaged frame no longer costs a rollback | As strict. A sealed but senseless frame still costs one, and a new test has the damaged one |
| `ADrainThatBeginsDuringARecovery...`, and `ARunThatNamesALongInterval...` | One waits for a heartbeat. The other guards its setup at each fault | As strict. The wait only gives a wrong drain more time. Both earlier forms passed when tried, before replays |
| `SlowSteps`, `stage_graph_test`, `between_steps_test`, and the tests of `integrate` | One step is planned after a fault, only renewed blocks show late, and three bugs are mended | As strict, or stricter. A renewed block may refill its slots, so that test now takes the step after |
| The auditor of frames | Frames are sent again, and stand-ins send some | As strict. A frame that is sent again must have the same bytes, and none may leave a replay |
| The auditor of disks | An epoch that adopts a save may write a second manifest | Slightly weaker: such a twin may stay on disk. It must list the same shards, and one of the two must have all its copies |
| `...take_that_node_past_its_limit` | Its agents now fit, so it has twice as many | Weaker at first: one case read a log in place of the client's event. It now requires the ended epoch and the reference's digest |
| `test_heirs.py`, after SIGTERM | halo waits 6 s for a replacement, so a late start would race | Narrower on real processes, where the spare is there first. `Heirs` and the simulator have the late one |
| `Adoptions.DoNotPutTheNextSaveOff` | A node that damages two frames with no save between is left out | One adoption for eight, but it times the next save, which is what is promised |
| Translated models with a kill, and `cortex` under CPython | The run could end before the kill. CPython is slow | The first is as strict. The second is smaller, with 110 steps for 200 |
| A random statement that names a record and then replaces it | That is refused now | Weaker at first: only the refusal for a list was tested. That for a record is too now, and the legal forms are dealt |
| The planted bugs | Three were renewed, and one is new | All apply. Eleven were built, those four among them, and each was caught. The older epoch and the stand-in's bug were caught by unit tests, and by none of the few schedules tried |
| The documents | | No promise is weaker. A notch that `integrate` passes had been put under "no fix can exist", though more samples would find it. It is an open bug now, with a test. A paused reader's step may still go when disks run short, which is a narrower form of a mended bug, and is listed as a limit |
