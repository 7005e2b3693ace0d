# L4: `recover` beside machines that live

An operator cannot tell a cut from a death, so the rule that named machines must not return has gone. [Entries](entries.md) had already made a stale record
harmless to confirmed runs, and the command already waited until a loss could have been noticed. Four faults were left.

| How it showed | Cause | Fix |
| --- | --- | --- |
| [A confirmed import was deleted](attack-on-entries.md#a-fifth-review-at-515ecaa), and with it the run | One side of a split made a run of an upload, and the side where it began abandoned it | Only the branch that gave an id out decides. On any other, the client reads its input again and stores it under a new id. Nor does a coordinator carry such a decision, unsecured, into a new store |
| Machines that returned wrote their old record over the newer one | Their steward heard of the higher ballot in a refusal, but not of its record. It stood again, higher still, and its own witnesses were a quorum | A witness that refuses an older steward sends it the record first |
| The command said "The cluster is working" to an operator whose nodes waited | It had heard that from the very machines that it named | It holds its word back, says who is still at work, and goes on when they fall silent or are reached |
| A second cluster was made by nodes that could reach the first | The search for a newer record never asked the named nodes | It asks them, without waiting for them, and does not go on while one follows a steward |

Three smaller things went with the first. A client is no longer told that files "are deleted" which stay. The log's advice to `halo forget` says what that can cost.
And two attacks in `test_holder_attacks.py` returned early, and so passed, whenever nothing was confirmed. They now demand that the client waits, and go on with the attack.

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
