# L4: `recover` beside machines that live

The review of 1c83617 found the first cases, but for the deleted import, which an attack on the entries found.

An operator cannot tell a cut from a death, so the rule that named machines must not return has gone. [Entries](../entries.md) had already made a stale record
harmless to confirmed runs, and the command already waited until a loss could have been noticed. Four faults were left.

| How it showed | Cause | Fix |
| --- | --- | --- |
| [A confirmed import was deleted](../attack-on-entries.md#a-fifth-review-at-515ecaa), and with it the run | One side of a split made a run of an upload, and the side where it began abandoned it | Only the branch that gave an id out decides. On any other, the client reads its input again and stores it under a new id. Nor does a coordinator carry such a decision, unsecured, into a new store |
| Machines that returned wrote their old record over the newer one | Their steward heard of the higher ballot in a refusal, but not of its record. It stood again, higher still, and its own witnesses were a quorum | A witness that refuses an older steward sends it the record first |
| The command said "The cluster is working" to an operator whose nodes waited | It had heard that from the very machines that it named | It holds its word back, says who is still at work, and goes on when they fall silent or are reached |
| A second cluster was made by nodes that could reach the first | The search for a newer record never asked the named nodes | It asks them, without waiting for them, and does not go on while one follows a steward |

Three smaller things went with the first. A client is no longer told that files "are deleted" which stay. The log's advice to `halo forget` says what that can cost.
And two attacks in `test_lost_holders.py` returned early, and so passed, whenever nothing was confirmed. They now demand that the client waits, and go on with the attack.

**What cannot be had.** Behind a partition that nothing crosses, the named machines see a minority fall silent, which they must survive unattended. The others see just what they would see
if those machines had burnt, which is what the command is for. So both sides work until they meet. The simulation plays that from seed 850,000,000, and lets named machines return from 800,000,000.

**Tests.** `InheritedUpload` and `Registry.WhatBecomesOfAnUploadIsNotCarriedIntoANewBranch` in `tests/unit/cluster`, `LivingMachines` in `tests/unit/keeper`, and `test_inherited_uploads.py` on real processes.
There, disks that "go back" now keep the import of the run that was confirmed, whichever id it has, since the attack needs a sound copy without an entry.

**Cost.** An upload starts again if etcd is founded anew or the record is repaired during it. The first files are deleted, unless the client had already handed them in: then they stay until
`halo forget` names them. Three messages have a new field, and nothing on disk changes.

**Wrong guesses.** A client at first started again whenever its id was no upload and not abandoned. So one whose answer was lost made anew a run that had been forgotten.
The command first took a node for waiting only while it named an obstacle. Holding the word back ends that node's campaign, and so its obstacle for a moment, and the command then succeeded.
A node now counts as waiting until it has had something committed.

**An attack** by someone else, with 600 schedules of the keepers, lost nothing and left no second cluster. But the command still succeeded without effect in two ways: while the named machines' disks hung,
and for a keeper that heard them and could not reach them. It had believed any node that heard a steward. Each node that it asks now has the record written again, and only that counts.
That costs up to two writes a second for each such node, while the command runs.

## Answers that lacked the other side's runs

The [independent check](../independent-check.md) then found that each side answered without the other's new runs. One went on doing so for 25 s after the partition had ended: the
holders of a run were back with its files, and the only node with its entry was not. The coordinator had logged those files, and told clients that there was no such run.

| What a side can know | How | What it does now |
| --- | --- | --- |
| A node has files under an id that the record has never given out | The inventory, when the node joins | It answers nobody until every listed node has joined or is declared gone |
| A client has met a later generation of the store | Answers name the generation, and `recover` notes the one that it founds. Clients keep the highest in `known.toml`, and send it with every request | The same |
| A client has been told of a run that the record lacks | Answers name the latest four runs. Clients keep sixteen, and send them too | The same, until the entry arrives or `recover` is given once more |

So the named machines stop answering anybody, and taking new runs, as soon as a client with the operator's files reaches them. The other side stops if it is told of a run that they have taken.
What a client has told is committed, so it outlives the coordinator. All this also works when every disk has gone back.
`upkeep/run_search.hpp` has the rules.

**What is left cannot be mended.** Take a client whose files have not been on the other side, and a partition that nothing has crossed. Every message that the named machines
and that client get is the same as if the minority had burnt. They must then answer, or five machines would not survive the loss of two. The other side gets the same messages
as if the named machines had burnt, and must answer, or the command would be of no use. Both hold at once in one execution. Only something that both sides reach could
decide it, such as a switch for the others' power, and the operator is that. `test_two_sides.py` shows it, and is expected to fail.

| Option that lost | Why |
| --- | --- |
| Answer, with a warning | A script would still take the list for the truth |
| Give a run up once all listed nodes have joined, even if a client knows of it | Built first. A stale record does not list the nodes that came later, so it denied the run at once |
| Have `recover` erase the runs from its own `known.toml` | The operator would not hear that a confirmed run is about to be missing |
| Carry each run's version vector, and not only its id | The side that was recovered would also learn of the other's later steps, stops and resumes. But that is what the operator has agreed to go on without. And every client would sync its file at every saved step, and a record that is one step behind would need an operator, where the run now computes that step again. [Less than that](#steps-stops-and-resumes) was built later |

**Two smaller faults.** A working cluster did not remember `recover --gone X`, so the next `recover` waited for X again. The write that the command asks for now lists X as departed, and the command
succeeds only with a write of its own word. And the word outlived the command by up to 5 s, so `--timeout 20` could fail just before it took effect. The command now withdraws it, and waits to see which came first.

**Tests.** `TwoSides` in `tests/unit/cluster`, three more in `LivingMachines`, `test_two_sides.py`, and `test_a_run_that_the_client_knows_of_is_denied_only_after_recover`.
The attacks on stale records need a stale side that takes commands, so their clients now begin with files that know of no run or generation, as do those of the simulation's even seeds.

**Cost.** Availability: while a side knows that it is behind no command is answered, and a confirmed run that is lost for good takes an operator. A `recover` that fails takes 6 s longer.
`known.toml` has two new keys, and is written once more for each run and generation. The record and six messages have new fields, and files of earlier versions stay readable.

**An attack** by someone else tried six more splits and outages, and met no false alarm. But a further `recover` gave a missing run up even if it named nobody. It must now name some machine, if any has departed.
It need not name them all, since a cluster may have drained thousands. A new `halo watch` had also gone past the wait, since its second request counted as a continuation: it now needs a cursor for that.

## A run whose entry is on a newcomer

The attack on that fix had left this open. Files alone made a side wait only for the nodes that it listed. If the one entry was on a node that had joined the other side,
a client with no word of the run was told that there was none, with the run's saved steps in sight.

**Fix.** A run has no epoch before it is confirmed, so a file of a saved step proves as much as a client's word, and now counts as one. The run is given up only after a further `recover`.
That also covers a stale record that still lists the run as an upload.

**Cost.** If a run's entry is lost on every node while its saved steps are not, the cluster answers nobody until an operator gives `recover` or forgets the run. Two tests had demanded
an answer there, which is the very denial: the nodes that run cannot tell that from the newcomer's case. They now demand the wait, and the answer after `recover`.

| Option that lost | Why |
| --- | --- |
| Wait for the witnesses that the returning nodes' `known.toml` names | A newcomer need not be a witness, and a node overwrites that list as soon as it follows this side |
| List a node before it is given work | It is listed, but in the other side's record |
| Take an upload's files for proof too | Tried. Every upload that a lost branch had begun then needs an operator, though nothing was confirmed: in 4 of 100 schedules the cluster never came together again |

## Steps, stops and resumes

The recovered side answered with a run's earlier state to a client that had just stopped or resumed it on the other side.

**Fix.** A command's result now names the last saved step and the latest order of each of the four latest runs. Clients keep that in `known.toml`. A cluster whose run lacks either
waits as it does for a missing run, and an active run ends the wait by saving the step again. Steps that followed a missing order are given up with it, so one `recover` covers both.
Unlike a version vector, these two say only what a user was told, and a record that has computed the same step again has them.

**Cost.** `known.toml` has a new key, and a command syncs it if its run has gone on. Requests, responses and the record have one more field each. If the last survivors have missed
a stop, a resume or a step that they cannot compute, the operator must give `recover` a second time, and hears why.

## Which nodes are waited for

The check of the promises (P33, seed 3812) saw a cluster wait for one absent node. The search had demanded that all listed nodes be members at one moment, so nodes that
returned in turn never ended it. A node that has been a member since the latest sign has shown all that it had of that work, and is no longer waited for. A new coordinator starts that list again.

Any other absent node must be waited for, which P38 allows. It may have been down on this side and at work on the other, and those that have returned may have been cut off before the other side's last
commit. `TwoSides.EveryNodeThatHasNotJoinedItIs` plays that. We have not replayed seed 3812, so we do not know which of the two it met.

## The steps of a watch

A watch noted its steps only when the run ended. If it was cut short, a side that was behind answered the same files with an earlier step.

**Fix.** An answer with announcements now names the run's state too, and the client syncs it before it prints them. That is one write for an answer, and not for a step: the
next answer has all that was saved meanwhile, up to 256 KiB, so a slow disk makes the watch late by one write for so much, and the run never waits for it.

That made an old race likely. Two writers of `known.toml` could each read it, and the later undid the earlier's news, such as the generation of a `recover`. A writer now looks again
just before it renames its draft, under a lock, and starts again if the file has changed. It also deletes the drafts of writers that were killed.

| Option that lost | Why |
| --- | --- |
| Write once a second, on another thread, or at a signal | A `kill -9` or a power cut loses steps that were printed |
| Do not sync | A power cut could leave an empty file, which also forgets the founding |
| Hold the lock throughout | A watch would hold it most of the time, also when it is paused. Even the short lock is waited for only 2 s |

**Tests.** `NorAStepOfAWatchThatWasCutShort` and `AWatchNotesEachStepBeforeItTellsOfItAndNoCoordinatorLacksIt` in `TwoSides`, and two in `KnownCluster`.

**Cost.** Two syncs for each answer with announcements. With 200 saves in 12 s on a busy machine, a watch printed a step 5 ms later in the median, and 51 ms at most, where it had been 25.
A watch hangs while the disk of its keys does. A copy of `keys/` that is made meanwhile may meet a draft that
vanishes. A record that has lost a step which only a watch was told of now holds commands up, until the run has saved that step again or an operator gives it up.
Writers on different machines may not see each other's lock, which leaves the moment between the last look and the rename.

## An order that was given up

An independent tester of that fix lost a resume with three machines of five, and gave it up. The next resume had the same number among the run's orders, so `known.toml` kept the lost one. Since the steps
that follow a lost order are given up with it, they went unchecked too. After a second such loss, a stale record told "done at step 20" to files that had been told "done at step 500".

**Fix.** With a run's state, an answer names those of its orders that were given up. A client that has one takes the answer's state in its place. `TwoSides.AnOrderThatWasGivenUpDoesNotKeepTheNextOutOfAClientsFiles`
shows it. To let the order of a later generation win would not do, since `recover` on a working cluster founds none, and the side that was lost may have founded many.

**Cost.** One field in a response.

## A step that was given up

The author of that fix read that a like gap remains for steps, and a test has since forced it. Step 30 is given up, the run saves step 20 anew, and all disks go back to before that. A client that was told
of step 20 is then told step 10. Without the first loss the cluster waits, as `NorAStepThatIsLostWhenTheDisksGoBack` shows. A record that has the run's latest order is still at work on it, so the answer is stale only
until the step is computed again.

**Cause.** A client's word does not say whether it heard of its step before or after the operator gave one up. `RunSearch::note_confirmed` takes every step up to the lost one for the old news.

**Fix.** A run's state, in answers and in `known.toml`, has a count of `losses`. An answer's count is above that of every step which was given up, and such a step excuses only words with no higher count than its own.
A client takes a step with a higher count in place of its own, so its file also notes the steps that are saved anew. A record that is rebuilt has lost the count, so an answer never has a lower one than the request.

**Tests.** `NotEvenIfALaterStepWasGivenUpBeforeItWasSaved` and `OneWordGivesAStepUpForAllThatKnewOfItAndTheirFilesThenNoteEarlierOnes` in `TwoSides`, and `KnownCluster.KeepsTheLatestStateOfEachRunThatItLists`.

**Cost.** One field, and one key in `known.toml`, which counts as 0 in older files. The record keeps a step that was given up until its run is forgotten.
A client that hears of the step again from the other side, after it has heard that the step was given up, holds commands up once more.

| Option that lost | Why |
| --- | --- |
| Excuse only the very step that was given up | Each client that had heard of another step on the lost side would need a `recover` of its own. And that step itself would not be missed when it is saved anew |
| Keep the highest step and the highest count apart | An old answer, or an old copy of the file, would bring the lost step back under the new count |

## Still open

A run is denied while its entry, its sketches and all its saved steps are on absent nodes that this side never listed, even if its upload's files are here. `TwoSides.NorOneOfWhichOnlyTheUploadHasReturned` is expected to fail.
No fix is possible, for two reasons.

- **Without the upload's files** nothing here tells of the run or of those nodes. Every message and every disk is as if the other side had taken no run and no newcomer. All machines are then back, and the cluster must answer (P38).
  Whatever more we wrote down would be on the absent nodes, or among what the returning ones have lost or were cut off from.
- **With them** it is as if there had been no newcomer, and the power had failed just before the upload was handed in, which ended the client too. Again all machines are back, and nothing was confirmed.
  To wait there was [tried](#a-run-whose-entry-is-on-a-newcomer), and tried again for only the ids that the record has never heard of. Of 120 schedules that lose the record, 3 then never came together again
  (800090048, 850090019 and 850090020), and none without it. So it breaks P38 after a much likelier fault, and leaves the first case as it is.

A client that was told of the run is not answered without it in either case, nor is any other after that.

**An order that no disk has.** Seed 10801000031 then failed. Three of four disks went back to before a resume that had been confirmed while the fourth node was paused. The cluster rightly waits, where it used to answer
as if the resume had never been given, and the simulation had no operator for that. Its operator now gives `recover` if, and only if, a strike has taken from every disk an order that clients were told of.
