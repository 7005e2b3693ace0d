# Bugs that fault tests and simulations found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A pair term with a local array gave gross errors that varied with the layout (an independent test) | `HALO_INDEPENDENT` let all lanes share the array | The loop has no pragma ([more](no-promises.md)) |
| `double(int(-0.5))` was -0 with AVX2, and 0 in the reference (an independent test) | With `-fno-trapping-math`, g++ makes it `trunc` | Models and the reference are built without that flag |
| `std::fmax(-0.0, 0.0)` differed between compilers (an independent test) | C leaves it open | It is refused, with `fmin`, `copysign` and `signbit` ([more](signed-zeros.md)) |
| `0.0 - n` was -0 with g++, and `max(0.0, max(x, 0.0))` could be -0 with clang++ (a search of 3,965 expressions) | A wrong simplification in each | The first is refused, and clang++ runs without that pass |
| `cortex` gave other digests with g++ than with clang++, at scale 0.3 and not at 0.05 (comparing two versions) | The skipped rounding of the next row, in `start_neurite`. The reference runs the same plug-in, and the pinned run was too small | Nothing is built with the SLP vectoriser, a larger run is pinned, and the recorded digests are corrected ([more](skipped-rounding.md)) |
| `spheroid` differed from the reference once immune cells crawled, but only with AVX (its first same-bits and lost-node tests) | g++ 12 skips the rounding of two doubles that go to floats and back, in some builds of a rule and not in others | Models are built without the SLP vectoriser, and a plug-in that has the fault is refused ([more](skipped-rounding.md)) |
| `neighbours(1)[0]` of an empty list crashed a node and passed in the reference (an independent test) | No bounds check; nor for `*begin()`, `find`, messages or `pick(0)` | Each throws, and the step fails with the agent's name ([more](silent-mistakes.md)) |
| A pair term that threw failed a run that the reference passed (found by reading) | The engine evaluates pairs that no rule reads | A throw is a bad term, which is an error only when read |
| One POST made `halo serve` hold 1.1 GB, with no token (an independent test) | The library's limit covers only a body of declared length: not chunks, a body with no length, a line or the headers | We read at most 16 KiB of head ourselves, and the library never sees the socket |
| An HDF5 import read other local files into agents (an independent test) | The library follows external storage, virtual datasets and external links | All three are refused, also behind a soft link |
| Every user could read saved data and the keeper's state (an independent test) | Only the key was given a mode | Nodes, local runs and `halo archive` set their own umask, which etcd inherits |
| A copy of an import that gave `EACCES` was counted, and never made again (an independent test) | Only `EIO` was taken for damage | Any failed read unlists a copy ([more](counted-copies.md)) |
| A rotten copy counted again after its node restarted, and a drain returned with one sound copy left (the same test) | Damage was known only in memory, a start read only the indexes, and a drain believed the inventories | The node keeps a list of suspect copies on its disk. A drain has the remaining copies read |
| Root's `halo status` gave a file of root's to the owner of `keys/` (the same test). Seven other commands wrote through planted links (found by reading) | Files were opened, or given their owner, by a name that another user controlled | [planted-links.md](planted-links.md) |
| On slow processors a restore failed again and again (simulation, seed 89, once the test was put back) | A holder showed progress only when its disk did, and was given up after 64 s in any case | It also does while reads wait for its processor, and the last holder is waited for ([more](slow-restores.md)) |
| With every disk 400 times slower, a save failed: "does not answer" | A holder that waited 8 s for its syncs looked like a dead one | A holder whose disk is finishing operations says so to those who wait ([more](save-path.md)) |
| After three disks were lost one after another, with saved steps in between, the model was on none and the run waited for ever (`test_rounds_of_random_faults`, seed 2) | Steps were announced at once, but the model's lost copy was made again only after the members had settled | No step is announced while the model or the history lacks a copy, and those repairs do not wait |
| After a power cut everywhere, nodes were first given the dead generation of the store and its outdated anchor | A new steward begins by repeating the record that it found, and witnesses passed that on | Followers hear only of a steward's second record |
| A second rollback, some seconds after a machine that ran etcd had lost power | Removing the member froze etcd, which was waiting to close its streams to it | Its streams get a timeout of 3 s, or else it stays for 90 s ([more](etcd-old-disks.md)) |
| Two machines that ran etcd lost power 25 s apart, and the store was founded anew ([a test that had been eased](fault-test-review.md)) | The first fix for the row above was the 90 s alone | With the timeout, a silent member is replaced in about 10 s |
| A node restarted just after a learner's promotion, and a store that still worked was founded anew (another such test) | The steward had not yet heard of the promotion, and counted one voter of two | If the learner would complete the majority, the steward waits up to 3 s for its report |
| After `halo resume --nodes 1`, the next resume started two nodes; or the run went back past its last saved step (a third such test) | A run had ended with a copy half written. That differed from the whole one, so a dropped node's folder was kept, and its whole copy was not moved | Of two files of one name, one that is a prefix of the other gives way to it |
| Clients stayed with a coordinator on the minority side, or were given a wrong reason for the wait | With etcd's quorum on its side it kept its lease, and answered although it could secure nothing | A node that has lost the keepers sends clients on, with the keepers' reason |
| In an even split, `halo watch` never said why it waited | A reason was told once it had lasted 3 s, and the two sides gave different ones in turn | The time counts from the start of the wait |
| With one disk hanging, a save took 64 s instead of passing that disk over after 8 s | A repair's "busy" replies from that node counted as signs that its disk was working | They no longer count |
| A run failed as "too small" at step 0 on a cluster with ample memory, when two nodes had little | The first layout went by threads alone | Nodes with less than the mean memory get smaller first regions |
| In `test_clocks_need_not_agree`, on a busy machine, a node never followed the next coordinator | The test, not halo: libfaketime also moves absolute monotonic timers, which Asio uses for those already due (shown by a four-line program) | The test moves the calendar clock with a small library of its own, and the monotonic one with a time namespace |
| Under AddressSanitizer, the cluster's tests overran the heap while making a grid | The grids and the balancer each had a `halo::Patch`, and the linker kept one `std::vector` of them. `Outbox` and `Window` were also defined twice, and `Inbox` was both a class and a template | Each has its own name, and `tests/system/test_sources.py` looks for more |
| A model threw in step 21, and step 20 was never saved | The run failed at once, while that save was under way | It fails once all nodes have reached the step before, and its save is in |
| 250 nodes on an overloaded machine rolled back again and again before their first step | Nodes were dropped as silent, probably while busy making connections, which each epoch made anew | Longer silences are borne after a false suspicion, and sound connections are kept |
| `halo verify` reported one copy while a node was being drained, although it had read two | The count left out holders that are leaving | Readers are not told who is leaving |
| After a pause or a cut, a client was told "the cluster has no run" (simulation, seeds 366 and 736) | A coordinator that had been replaced, and did not know it yet, answered from its old record | A request is answered only after a read of the store shows that the coordinator still holds office |
| The same, after that fix (seed 847) | The coordinator was on the side of a partition that had etcd's quorum but not the witnesses', so its store said yes although it had been replaced | The keepers must confirm the generation too |
| A step was announced with 1 or 0 copies (seed 364 and five more) | The population had died out, so the save had no pieces, and the count was taken from the model's file, whose holder was away | An empty state is wholly in the record, and is reported with the run's redundancy |
| A seed did not replay | Protocol Buffers write maps in an order that differs between processes, so the compressed record's size, and then the simulated time to send it, differed | The record is serialised deterministically |
| A node crashed during a save on a very slow disk (seed 178) | One piece failed and ended the save; a second piece then reported into the emptied list | An ended save ignores its pieces |
| Old pieces stayed on a disk for ever (seed 107 and four more) | A copy that was on its way arrived after the last order to delete | The order is repeated every minute |
| None; found by reading, while adding garbled messages | One flipped bit in a frame's epoch number would have made a node drop the early frames of all later epochs | The checksum is tested before the number is believed |
| None; found by reading, while adding failing disks | After one failed write, a damaged copy could never be synced again, and was never removed either | It is given up once all of its replacement has arrived |
| With two disks of three full, the run waited because too few machines "have room", which could as well have meant memory | The words | They name the disks |
| With no fault, `halo verify` and `halo export` said that no copy of a step could be read, 0.3 s after it was announced ([the independent check](independent-check.md)) | `halo stop --now` made the coordinator forget who had just taken copies, and it answered a reader before the nodes had listed them again | A reader waits for the roll call if a piece has no holder |
| In the toy cluster, a run stopped for lack of memory with most of it free | Cheap, bulky agents were handed out by their work, so no bytes moved | Shed by bytes; go part of the way if a hand-over would not fit ([more](balancing.md)) |
| A client of `halo run` missed one `saved` event, though the run had it (`test_the_run_outlives_a_node`, on a busy machine) | SIGTERM interrupted a write that was waiting for a slow reader, and stdio dropped its buffer | Events are written with `write`, repeated until whole. A test fills the pipe, then sends the signal |
| With too few disks that had room, clients were told of a recovery every 8 s, each of which ended in the same failed save | The next epoch began without a look at the disks | It waits until enough disks have room, or for 100 s, since only a new epoch deletes what the failed save left |
| On two nodes, a submission failed for ever after a disk had briefly failed (simulation, seed 16364) | A repeated upload wrote over a whole copy and failed. The file could then never be synced again, and being whole it was never removed | Such a piece is not written again: the sender's index is compared with it |
| Built with clang++, every run crashed in its first step (the `clang` and `asan` stages) | clang++ ignores `aligned` where it stood in a vector type's alias, and used aligned loads | The vectors are moved with `memcpy`. Moving the attribute was tried first, and made the g++ build crash instead |
| `frame_fuzz` read outside the cell index | A forged ghost more than a period away counted as inside a block's window | The distance round the wall is taken as an absolute value ([more](fuzzing.md)) |
| `test_broken_link_between_two_nodes...[keeper]` failed once | The test. If the fourth node coordinates, it cuts the first from the fifth, whose regions need not touch. One of them then leaves with no rollback, and the test waited for one. With that pair forced, two of three tries failed | It waits until one of the two is set aside |
| `halo verify` failed once after a finished run on a loaded machine; the message was not kept | Probably this, found by reading and then shown by a test: a run can end while the history's spare third copy is half written, and a reader of folders took that file for a damaged copy | A file that is too short is not a copy, as on a running node |
| `OneCallGetsPastAFrozenMember…` failed about once in a hundred runs on a busy machine | Probably the test: SIGSTOP takes effect late, so the "frozen" member could answer the first call and then be sent the write | The test waits until the member has stopped; its assertions are the same. 144 runs passed, beside 143 of 144 before |
| A watch waited for ever, and `halo archive` failed, once a chapter of history had lost every copy (simulation, seed 13513) | Nothing recomputed it | [It is recomputed](lost-history.md) |
| A lost chapter stayed listed, so was not recomputed (`History` in the unit tests) | A repair that failed gave fresh credit to the holders that it had failed to read from, every 5 s, and credit lasts 8 s | Only new copies get credit |
| Beside a disk that hung for good, every save was late, for ever (simulation, in 64 of 300 schedules with the next) | Each save waited 8 s for that disk anew, and its copies still counted | After 30 s with no operation ended, the vault holds nothing and refuses at once |
| Of four machines, one had a hung disk. Minutes later another was lost, and the run waited | The hung witness answered heartbeats, so it kept its seat, but could be part of no quorum | A write that hangs for 30 s counts as one that failed |
| The same, if the disk had hung while the cluster was idle (2 of 600 schedules) | Nothing was written, so nothing was noticed | A witness writes its state again every 30 s |
| `halo cluster drain` could call a node drained while a piece had only one other copy, just after `halo stop --now` | The coordinator had forgotten who took the last copies, and the node had not yet listed them | A drain waits for the roll call, and so does the state in `halo status`. `ANodeIsNotCalledDrainedUntilItHasListedItsLatestCopies` fails without that |
| A model read a `bool` of value 4 (`frame_fuzz`) | Only parcels had their `bool`s checked | So do the ghosts, migrants and letters of a frame ([more](fuzzing.md#what-is-not-validated)) |
| `halo archive` and the export of observables failed on a cluster whose history was lost, where they should have waited (the independent check, seed 502) | The coordinator did not yet know of the loss: nodes learn of one by reading | Both first have every chapter read, and ask again until all can be |
| A toy cluster of 17 nodes was declared too small at 70% of its memory (a unit test, when built with clang++) | The forecast overfilled the whole cluster, so no layout looked better, and none was made for 20 steps. The test drew its numbers in an order that depended on the compiler | The balancer looks less far ahead while that is so, and a hand-over leaves 5% of memory free. 600 such trials pass, of which one in 200 failed |
| A kept step, or a finished run's last, that had lost every copy of a piece stayed lost (simulation, seed 313669) | Only the step that a run must go on from was recomputed | [The historian recomputes them](lost-history.md) |
| After two identical `halo submit --from`, both confirmed, the imported state had no copy (an independent test) | Both clients wrote different bytes into files of one name | Each attempt has its own run id, and a file in the vault is never written to ([more](irreplaceable-files.md)) |
| A run was admitted, and its source forgotten, although part of its import had been lost while the rest was stored (found by reading, then shown by a test) | The coordinator believed the client's list of holders | It asks the nodes |
| Steps were announced while the model was on no disk (an independent test) | "Too few copies" was tested only for files that had at least one | No copy is too few, and nodes store the model from memory |
| Of 40 forgotten runs, 8 stayed on the disks, and so did every interrupted import | Nodes were told the last 32 forgotten runs | They are told which ids are in use, and delete the others that have been given out |
| A rule that looped for ever, got its node killed, or threw 6 MB of text made the cluster useless | Nothing watched a call into the model, a kill left no trace, and any text went into the record | [runaway-rules.md](runaway-rules.md) |
| A rule that wrote past a local array was blamed for taking too much memory | The crash handler read the agent through the overwritten stack, and crashed itself | It keeps those addresses elsewhere: [notebooks.md](notebooks.md#the-line-of-a-crash) |
| With thousands of kept steps, etcd took over 1 GiB and each save took longer than the last (an independent test) | Every commit wrote the whole record, and every save parsed every manifest | [Patches](record-size.md) |
| Three wiped keepers founded an empty cluster, and the two surviving witnesses joined it (an independent test) | Nothing outside the data folders knew of a founding, and records of different origin were compared by ballot | [Lineages](founding.md) |
| Drained witnesses were shut down, and the run stood; wiped, and the record was gone (the same) | A drain asked only the coordinator's parts, and the keepers knew nothing of it | [The steward releases a node](draining.md) |
| `halo verify` failed for some seconds after a drained node was switched off (`test_draining.py`) | The catalogue named its surplus copies until it was dropped for silence | It names no copy on a drained node |
| A node whose disk hung was called drained and wiped, and a piece had one copy (simulation, seeds 900001822 and 900003147) | Such a node lists no copies, so none seemed to need it | It is released only when every piece has its copies elsewhere |
| A node never rejoined, having been away while all that it knew were replaced (six seeds, such as 900000923) | Only nodes looked for the cluster, and never the cluster for a node | [The steward calls on absent nodes](draining.md#finding-the-cluster) |
| A client that had started before the first submission was served by an empty cluster (seed 900002302) | It had read its files once | It reads them again whenever a node fails to answer |
| A recomputed step was committed with one copy, after a drained node was wiped (seed 900000186) | The drain waited for the run's epochs, but not for the historian's | It waits for those too, and for a commit that is under way |
| With one node restarting every 10 s, no step was saved | It got a region again at once, each time | Probation ([more](unreliable-nodes.md)) |
| With large packets to one node dropped, no step was saved, and clients advised declaring the other nodes gone | The coordinator, the steward and etcd's leader all proved their health with small messages | Those are padded now and then ([more](unreliable-nodes.md)) |
| A small node that joined failed a run with `--balance off` | It was given an equal box | It is left out |
| With two pairs of nodes cut apart, restores failed for ever (an independent test) | A failed restore blamed nobody, and copies were read only from where they lay | Links are tested, the crew is a clique, and pieces are copied within its reach ([more](broken-links.md)) |
| With many links cut, the coordinator changed every 10 s (seeds 600000314 and 600000399) | Only the badly linked nodes stood | The role is passed to a member that reaches more |
| With many links cut, etcd was founded again and again (seeds 600000075 and 600001090) | The same unlinked members were chosen; and four of five were stopped at once | The steward becomes a member, and running members go one at a time |
| A coordinator that could not reach the steward answered no client (seed 600001885) | It came to the witness that it could reach too late for its proof of office | The way that worked last is tried first |
| With slow commits, `halo resume` never returned (seed 600001104) | Each repetition of the request made the finished run active again | It is carried out once |
| One joiner that could not load the model failed the run (an independent test) | Any such failure counted as the model's | The node is left out ([more](broken-links.md#a-node-that-cannot-load-the-model)) |
| Four to seven kills from outside were blamed on a sound model (an independent test) | All calls of a grid's functions had one place | Each has its voxel and step, and a call that has returned before is not blamed ([more](runaway-rules.md#being-killed)) |
| A batch job that was queued twice ran on past the model's ending (an independent test) | `--from` did not ask whether its state was the last | It does ([more](feedback.md#a-run-that-continues-from-its-end)) |
| `--reuse` refused a run that had ended on its condition (found by reading) | The ending had overwritten the number of steps by which runs are compared | That is kept beside it |
| One pause cost two rollbacks and 10 s of silence, and `recovery_s` showed 0.14 s | A new store ended the epoch; the client went back to the paused node; a late commit counted as progress | [unreliable-nodes.md](unreliable-nodes.md) |
| A secured anchor was overwritten, after two witnesses had been wiped in turn while a candidate was paused (Spin, then `early_votes.txt`) | The candidate added up votes from lives whose promises were gone | It asks again on seeing a newer record or an empty disk ([more](one-consensus.md#what-spin-found-in-the-register)) |
| A deposed steward secured an anchor, with wiped nodes for its quorum (Spin, then `wiped_after_a_drain.txt`) | An empty disk took any record, and then no longer looked empty | It takes one only after a quorum has accepted a later version |
| With that fix, a steward whose witnesses were mostly wiped stayed in office, and nobody was told why all stood (seed 900005113) | It counted empty disks as in touch | They count as in any quorum |
| A drain could leave two witnesses, of which one had been paused for 2 s, and the cluster then stood (met while writing a transcript) | A node counted as fit for 3 s | Those who remain must have answered within 0.5 s |
| A run that had lost its model waited for ever, and refused the client of another run, which had that very model (simulation, seeds 1151 and 1806) | Only a repetition of the same command could supply a model | Any submission supplies every run that lacks its model |
| Power cuts alone could lose the whole record (an independent review) | A proof of office is an anchor with no revision, "older than any other". In a new generation it was newer than the carried one, and a coordinator had begun to send it before its first commit | The proof is a request of its own, which stores nothing. The simulations now object to an empty record being carried |
| A record was lost with one old disk and a wiped *former* witness, since the present witness started 0.3 s after them (the same review, and seed 900000010) | The old record named just those two, and one empty disk counts towards a quorum | Such a quorum first asks all of the record's other nodes, and gives them a minute. **That only narrowed the loss** ([stale-records.md](stale-records.md)). Never counting an empty disk would, but then three machines wait for an operator after a power cut that empties one disk |
| `halo cluster recover`, given at a witness that had been away, wrote its stale record over that of its successor (an independent test) | With the gone struck from its list, that witness was a quorum by itself | [It searches for a newer record first](stale-records.md) |
| An old disk and a wiped former witness lost a finished run, with the present witnesses running (the same) | The old record did not list those, so nobody waited for them | The pair listens for 20 s, and the present witnesses call on all past ones |
| A steward that had slept made a quorum of that same pair (Spin, then `old_disk_beside_a_sleeper.txt`) | Only candidates searched | Such a steward resigns, and stands again |
| A disk from before the first generation, beside an empty one, began a second cluster in the founded lineage (found by reading, then shown by a test) | Only a missing record drew a new lineage | So does a record without a generation |
| Five nodes of one machine became all five witnesses (an independent test) | Witnesses were kept apart by address, and copies by `--machine` | [Both go by the machine](witnesses-and-machines.md) |
| `halo cluster recover`, given within seconds of a loss, said that the cluster was working and did nothing (`SharedMachine` in the unit tests) | A witness believes in a silent steward for 3 s | The command believes no such answer in its first 7 s |
| A flipped bit in `keeper/witnesses` made the search wait for ever for a node that did not exist (found by reading, then shown by a test) | That file had no checksum | It has one |
| A node that was down from the start until every keeper had been replaced never found the cluster (seed 900105084) | `halo cluster init` dropped all addresses but the keepers' | The file lists them, and the steward calls on them |
| The main job did not finish on busy machines, and a node was killed for its memory (an independent test) | The balancer chased slow spells and a noisy forecast, with no bound on its moves | [A calm balancer](calm-balancer.md), and limits that have the last word |
| The solver found no answer for perfect sinks, and advised decay and consumers to a model that had both (an independent test) | Weighted sweeps left an error in each sink, which stalled conjugate gradients; the advice depended only on `steady` | Sweeps balance a strong sink exactly, and the advice follows the settings ([more](substances.md#perfect-sinks)) |
| Each return of a node that kept failing cost every step since the last saved one (simulation, seed 5000308) | A fault dropped the state that had been stored for the node to join at | A recovery starts from that state ([more](simulation.md#a-substance-feedback-and-deep-regions)) |
| Epochs were used again after `halo cluster recover` | They were counted on from a record that might be stale | They leap on each [branch](entries.md#telling-which-entry-is-newer) |
| With the file's keepers replaced, two old disks made a second cluster for good (an independent attack, and `StaleRecord`) | Two stewards met only at those keepers | The side with the lower ballot gives way, and [entries](entries.md#wrong-guesses) repair the record |
| A finished step was deleted when a third history of its run returned (the same attack) | A merge took only the last save of the shorter history | It takes all |
| A lost resume undid a later stop (the same) | Commands were ordered by a count that each history kept for itself | Each notes the run's version vector |
| `halo status` told of steps whose entry was on no disk, and saves piled up (the same) | Only `watch` waited for the entry | All clients are shown the last durable step, and the next save waits |
| An entry that could not be read was overwritten by an older one (the same) | A failed read counted as absence | The new one is written beside it |
| After a split, the record listed a save that had been recomputed and deleted (seed 850000062) | The new save's holders had not joined yet | The later epoch is taken |
| An edit that was carried into a new store could have the version vector of a successor's edit (found by reading) | It was counted on the old branch | It is counted on the new one |
| Kept steps of sound runs were never recomputed, beside a run that had lost its import (the attack on entries) | The first gap that was due went first, and four hopeless ones filled all the time | The one that has been due longest goes first |
| The save before the last was kept on disks that had no room for the next (`PreviousSave` in the unit tests) | The free bytes in the heartbeats did not yet count the save that had just been written | Copies that no inventory lists yet are taken off |
| Kept steps of sound runs were never recomputed, beside a run that had lost its import (the attack on entries) | The first gap that was due went first, and four hopeless ones filled all the time | The one that has been due longest goes first. That was not enough: each hopeless gap still cost 10 s (seeds 311 and 315 of `test_record_campaign.py`), so a run that meets an obstacle goes to the back of the queue |
| With slow processors and rare saves, a node that kept failing held a run up for minutes (seed 2200614) | Each time it was taken back and failed, the recovery gave up the unannounced state that had been stored to let it join | After a lost node the run goes on from that state |
| With a bound of one byte on a save's memory, two nodes of five took over four minutes for what five do in 36 s (seed 600001090) | The simulator's: it charged each short burst of work in full. We first blamed the bound, and raised it to one chunk | [Such a burst is charged for its jobs](simulation.md#the-price-of-small-work), as for seed 606000100. The bound is what it was |
| No save or archive of the previous version could be read (trying one) | A hint had been added in the middle of `Batch`, so the plug-in that each save holds was refused | The hint lies in what was padding, and a test pins the stamp |
| A kept step that could be recomputed never was, behind four of its run that could not (an independent review) | Sending a run's gaps to the back of the queue gave them all one time, and the earliest step won every tie | They keep their order |
| A step was announced while the only nodes without its entry held a whole copy of it (reading; `Entries` in the unit tests) | Any two machines were enough for an entry | [It waits for those holders](entries.md#the-entry-and-the-holders-of-the-files), and disks that take no entries are a last resort for copies |
| A new coordinator showed a step whose entry was on one machine (reading) | It could not know whether clients had heard of it | [It answers once the entry is durable](entries.md#a-new-coordinator) |
| A node was busy for 532 s after its processor had recovered (seed 905000394) | The simulator fixed the time of work when it was queued | Queued work speeds up |
| A machine was rated at under half its speed for a whole run (replaying recorded speeds) | After one odd early survey its space was taken to be cheap, so it was never timed against counts again | A node that takes an ordinary time is timed again ([more](sizing.md)) |
| A run with a small, fast-growing clump stopped for memory at 70% of the cluster's (random growths in the toy cluster) | Every move that would have helped overfilled some node half way | Room is made earlier, and a glide is checked in more places ([more](sizing.md#boxed-in)) |
| The reference confirmed the digest of a function with `optimize("fast-math")` (an independent review) | Only pragmas were left out of the plain build, and none under CMake | [Attributes and a file's flags are too](plain-build.md), and loose ones are refused |
| The reference confirmed digests computed with `fpmath=387`, or with an `optimize` attribute behind digraphs, a line marker or `0x1.a'bp0` (the next review) | `target` and one file's `-mfpmath` stayed in the plain build, and the scanner misread those tokens | The flag is overridden and the scanner mended. [The compiled code is inspected](plain-build.md#checking-what-was-built), and refused for x87 doubles or a remaining `optimize` |
| `_MM_SET_ROUNDING_MODE` changed the reference's digest, and passed `halo check` (the same review) | It calls no function, and only symbols were checked | The instruction is refused, and a model that leaves the mode changed fails. Inline assembly or a library that sets and restores it is still unseen |
| A run failed as too small while one node replaced another, though the state fitted (a new unit test) | The glide filled a third node, and arrays that had not yet shrunk looked like growth | [The newcomer starts in the leaver's region](joining-and-draining.md#what-went-wrong), and such a shortage gets a new epoch |
| With `--balance off`, a joiner that was too small was no longer left out (`test_unreliable_nodes`) | Only the launch of an epoch had checked that | A join checks it too |
| A drained machine that came back cost a rollback (seeds 951001325 and 951001337) | Its peers still had connections to its last life, which broke at the first frame | Halo connections are closed once their peers are out of the epoch |
| A drained machine that came back was drained again at once (seed 951001188) | It obeyed an order to leave that was meant for its last life | The order names the process |
| Watchers were advised to declare sound nodes gone (`test_link_that_drops_only_large_packets`, on a busy machine) | A coordinator that was cut off gave its keeper's complaint as the reason to wait, in watches that it was holding. Clients doubt such a complaint only when they are sent elsewhere | It sends them elsewhere |
| A client that waited for a history with no import made the active run 16 times slower (an independent review) | Each attempt held the nodes for 10 s, and only that gap was put off | [No attempt is made that is known to fail](lost-history.md#gaps-that-cannot-be-recomputed), and others are followed by a pause that grows |
| A client that waited for a history was kept waiting, and the active run too, while lost kept steps were recomputed (`HopelessGaps` in the unit tests) | Asking made all gaps of the run urgent | Only chapters interrupt a run |
| With chunks of 512 bytes, a run with no faults took over two hours (seed 906000013) | The simulator's: each write took two whole accesses of the disk | [Such writes are charged by the byte](simulation.md#the-price-of-small-work) |
| A coordinator that could send no large packets kept its role, and the run stood still (seed 1826) | Two nodes whose last pulse had been padded went on confirming it, though they heard nothing more. They stayed members, so the coordinator was not outnumbered | Only a recent pulse is confirmed |
| A machine that came back after a power cut ended the epoch that took it in, and was set aside (timing three faults) | Its neighbours still had their old connections to it | Those to nodes that have left are closed when an epoch begins ([more](cheaper-faults.md#old-connections)) |
| On disks that hold two saves, one that followed another at once failed, again and again (`PreviousSave` in the unit tests) | It began before the one before the last was deleted | It waits for that ([more](streamed-restores.md#disks-that-hold-only-two-saves)) |
| Watchers were advised to declare sound nodes gone (`test_link_that_drops_only_large_packets`, on a busy machine) | A coordinator that was cut off gave its keeper's complaint as the reason to wait, in watches that it was holding. Clients doubt such a complaint only when they are sent elsewhere | It sends them elsewhere |
| A node that restarted every second kept a new coordinator from starting for a minute (simulation, seed 3300315) | Each return counted as an arrival, and so as a sign of more to come | Only three in a row count |
| A run waited for ever for nodes that one node could reach (seed 600200008) | They reached no etcd member, so they could neither complain nor learn who leads | [The coordinator calls on them](broken-links.md#nodes-that-reach-no-etcd-member) |
| etcd stayed one member short (the same seed) | The steward always chose the same volunteer, which could not reach the members | Volunteers that have failed go last |
| Each save took 32 s, for as long as links were broken (seed 600300596) | No step needed those links, so none was tested | [Unanswered calls start a test](broken-links.md#broken-links-that-no-step-needs) |
| A confirmed import was deleted by its holders, which had died before the entry came and returned with an older record (an independent attack) | The submission did not wait for holders that were away, nor for any once a step was saved | [It waits, and so does the run](attack-on-entries.md#how-the-loss-was-mended) |
| A drained machine that came back just as another was lost cost a second rollback (a test of `Resizing`) | Connections to it were closed only at the next change of nodes, and a new epoch took it back first | A plan has the others hang up as soon as nothing depends on it |
| The 217th node got 2.1% less than its share (`Resize.EndsInEvenShares…`) | Cuts stay where they are within 0.01%, so each other node kept that much, and the newcomer lacked the sum | A resize places its cuts exactly |
| A confirmed import with one holder that had the entry was lost with that one disk; and a run never began if both holders refused entries (an independent attack) | The first remedy protected one copy, and the repair counted copies that had no entry | [Uploads of an earlier branch are never abandoned, and such copies are made again](attack-on-entries.md#both-remedies-are-needed) |
| A drain never ended after every file of the model was lost (seed 900000032) | Only the draining node had the model in memory, and since the reconciler such a node wrote no copy | It writes one, as any node does |
| The coordinator crashed during a test of speeds (seed 110000007) | One of the two nodes for comparison had been dropped, and was asked again | Only those that are still members are asked |
| A later job could delete a copy of a killed job's first saved step while `latest` was damaged (reading, then a simulation) | A disk that listed no step was judged only by the number of `latest` | Shards go only if their run is archived ([more](job-policy.md#what-a-later-job-deletes)) |
| A branch missed a delayed treatment or an ending, with exit code 0, after a change of a threshold or of what is read (an independent test; also in 0.3.0) | The past was compared by its agents and grids, without its readings and met conditions | Those are compared too |
| A branch's record named no compiler or options of its origins, and a resumed run of an earlier release showed only the later release (an independent test) | The compiler was not recorded, and upgrades were only in the JSON | [Both are shown](a-branch-says-so.md) |
| `integrate` was off by thousands of tolerances if a variable only brushed a bound (an independent test) | Only the end of a sub-step was tested against the bounds | [The sub-step ends where the rate turns](bounds-of-equations.md#what-went-wrong-on-the-way) |
| `integrate` failed on a variable that follows a wave at a rate of 10^12 (an independent test; also in 0.3.0) | The search took rounding error for spikes | [A leap that cannot move its variable does not count](cheap-equations.md#wrong-answers-and-failures-of-the-long-way) |
| A job ended, since it "cannot write any archive", while its nodes only recovered or recomputed (reading, after a test of a split job had once waited in vain; then a simulation) | Failures of the nodes, once excused, counted against the folder. Whether that test failed for this reason is not known: ten real runs did not repeat it | The folder's patience counts only the folder's own failures |
| With bounds, `integrate` failed on a stop that moves towards a bound (an independent test) | The rate's fall to 0 at the bound passed for the balance | [The search ends at the bound](bounds-of-equations.md#a-stop-that-moves) |
| `integrate` passed a pole of two variables that is narrower than 10^-11 (also in 0.3.0) | Rates that are level to the last digit passed for stairs | [Such rates say nothing of stairs](bounds-of-equations.md#a-stop-that-moves) |
| `integrate` passed a stop whose mover died out, and a pole in a rising rate (random equations; also in 0.3.0) | A landing on 0 was not searched; a move to a balance was not charged as error; two slopes that cancel passed for stairs | [All three are mended](cheap-equations.md#wrong-answers-and-failures-of-the-long-way) |
| A checkpoint whose recorded rows took 30 s longer than its state was rolled back as a deadlock (seed 100120920083; made by dropped checkpoints) | Only the state's save counted as work | [A joint save is busy until both parts are stored](dropped-checkpoints.md) |
| Seed 10850000009 said that a run cannot be resumed | The check was wrong. A submit was committed from 0.7 s before its user gave up until just after the runs were listed, so "busy" was true | Only that answer, for such a run, gets a second try, and that run is finished and read too. We first waited 5 s before the listing; an independent review called that weaker, and proposed this |
| Memory followed pairs, plots, threads and voxels, and passed the limit (an independent test; also in 0.3.0) | Each was sized before anything counted it | [Each is bounded where it is made](memory-follows-agents.md) |
| A save failed on disks with room for 2.15 (an independent test) | Whole parts of uneven sizes fitted in no order | [The coordinator places finer shards](bugs/save-fails-on-disks-that-hold-two.md) |
| A paused reader lost its step in a rolling restart (an independent test) | No node had its connection any more | [A hold that nobody saw end lasts until the room is needed](bugs/paused-reader-loses-step-in-rolling-restart.md) |
| An earlier sketch stayed for good (seed 100007000018) | The latest was on five machines but in one durable place | [The writer adds places until it is safe](bugs/sketch-stays-in-one-durable-place.md) |
| A split job recovered its cluster for ever (an unsteady case) | Each `recover` gave up one step of a timeline that kept growing | [It gives up the timeline](bugs/split-job-recovers-for-ever.md) |
| A notice during an election cost a rollback (an independent test) | A node with no coordinator at that instant ended at once | [It waits the election out](bugs/notice-during-an-election.md) |
