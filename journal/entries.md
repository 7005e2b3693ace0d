# Entries: a second defence for the record

**The problem.** Three losses that independent tests found in 1c83617 had one thing in common, and so had most before them. The saves were safe on two disks,
the *record* that lists them went back, and the nodes then deleted what it did not list. Each path was [closed](stale-records.md), but no quorum can
close them all: witnesses that all come back from snapshots cannot know it. So the loss of the record had to stop being a loss.

## What repairs a record

Only the last row was built. The others were weighed on paper.

| Option | |
| --- | --- |
| More witnesses, or larger quorums | Makes the loss rarer, and makes more power cuts wait for an operator |
| Rebuild from the pieces | A piece does not tell whether its step was confirmed, or its run forgotten. Nor does it hold the definition or the history |
| The whole record on every node | Two records that have gone separate ways must still be merged run by run, and each save would write all runs |
| A run's entry on the holders of its files | The holders change with every repair and drain, so entries would need their own bookkeeping. And a node must know the entry to refuse a stale order to delete |
| **A run's entry on every node** | One rule. Any one disk brings all runs back |

An entry goes down a tree with a fan-out of 32. [entry_traffic.cpp](experiments/entry_traffic.cpp) counts one save's messages in the simulation:

| Nodes | Largest message | From the busiest sender |
| --- | --- | --- |
| 64 | 5 kB | 172 kB |
| 1,000 | 55 kB | 1.75 MB |

Each node also syncs one small file before the step is announced. Nodes step on meanwhile. We have not timed this on a real cluster.

A commit waits for every node, but for 5 s at most and not for a failing disk, so one bad disk stops nothing. What clients are told rests on a
stricter test, which has no time limit: the entry is on two machines, and [on the holders](#the-entry-and-the-holders-of-the-files).

**Manifests stay in the record.** Entries could hold them alone, which would lift the limit of a dozen kept steps on 1,000 nodes. But a new coordinator
could then do nothing until it had heard from enough nodes to be sure of the newest entry, which is a second quorum. And the entries would be the
only defence of the manifests. The limit stays.

## Telling which entry is newer

A stale record goes on being used until a node that knows better returns, perhaps days later. Both lines of commits then have the same version numbers, so
a counter cannot tell "older" from "different", and clocks are not trusted. Each generation of the store begins a *branch* with a random name, and each run has
a version vector over the branches. Run ids and epochs leap by a random amount on each branch, where `recover` had counted on from the stale record and
used epochs again. So "never repeats" is a matter of chance: two branches of *n* epochs share one with a chance of *n* in 2^39.

We left it so, and [faults.md](../docs/metadata.md) gives the odds. Certainty needs something that never goes back, and every disk may, and every clock.
Ids of 15 digits would be 1,000 times safer and still exact in a JavaScript number, but people type them. Leaps of 2^48 would be 256 times safer, and would use up the
epochs after 130,000 restarts where 2^40 allows 33 million. Neither is worth it, for a risk that begins only once a record has gone stale.

Two histories of one run have the same bits at every step, which makes merging cheap. The one that has come further is taken, with every step at which the other ended.

## Deleting

Nodes had deleted whatever the record did not list. Now a commit must name a file: its run is forgotten, its upload abandoned, a later step saved, or its epoch closed.
Forgotten ids are kept for ever, as ranges, so 10,000 runs in a row take under 100 bytes. The price is that a save which a power cut interrupted stays
a little longer, since its epoch may have confirmed steps on a branch that was lost.

## The entry and the holders of the files

Two machines were not enough. With three copies on five machines, and three disks that hung for 15 s, a step was announced whose entry was on the two others. The three
had every piece, and could not have read them as a run. The aim is that survivors with a whole copy have its entry. That fails exactly when the nodes *without*
the entry hold a whole copy between them.

| Rule | |
| --- | --- |
| Wait for every holder | One dead holder stops the run for good. One slow disk holds up every step, though it has only a part |
| Count a copy only where the entry is, and repair the rest | A repair adds copies, and takes none from the nodes without the entry. It would also hold up `status` after each lost coordinator, and for good on full disks |
| Save the step again, under other names, if a holder is lost or fails | It costs a rollback. The lost holder has the same bytes as before, and still no entry |
| **Wait while the nodes without the entry hold a whole copy, and one of those holders can still get it** | As a rule one slow disk holds nothing up. A disk that hangs lists no copies after 40 s, so the wait ends |

**The aim cannot be met for a holder that is lost or fails between its piece and the entry.** The entry must follow the commit, which must follow the pieces.
So we keep such copies few. A disk that has refused an entry gets new copies only if no other can take them, from the next save on and in repairs. Refusing them outright
would have stopped a run with three copies on three machines, which had gone on. A node that steps a run still keeps a spare copy of the model.

## A new coordinator

A coordinator hides a step that it has committed until the entry is durable. Its successor finds the step in the record, and cannot know whether clients have heard of it.
It had shown the step with a warning. Showing the step before would be wrong too.

| Option | |
| --- | --- |
| Commit a mark that the step is durable, before telling of it | Never in doubt. But each save takes two commits, and the record must keep the earlier step too |
| Show the run without a step | To a script, the run has gone back to its start |
| **Answer only once the entry is durable** | It takes until the nodes have stopped joining, 2 s in a small cluster. It lasts only if all disks but one refuse the entry, and then the client is told why |

A step that a repair of the record brings back is treated the same way. There is one exception: when all witnesses and nodes are on one machine, which takes `recover --gone`.
No entry can then reach two machines, and the last survivor's runs could never be listed or exported.

## Wrong guesses

The first version passed 1,000 schedules that lose the record. Then came an attack on real processes by someone who had not written it (`test_entries_under_faults.py`),
and schedules that split the cluster and have both sides go on (seeds from 850,000,000).

- *A stale side and the true one will meet.* They did, but only because every steward writes to the cluster file's keepers. With those replaced, two old disks
  made a second cluster for good, and no entry ever crossed over. Now a node that has a steward answers another steward's call, and the side with the lower ballot takes
  the other's record. That may be the stale record. The entries repair either.
- *A merge has two sides.* The third history dropped the result that the first merge had kept.
- *The higher count of resumes marks the later command.* A lost resume undid a later stop. Each command now notes the run's version vector, which tells
  exactly whether the other history saw it.
- *At a merge we know which saves can be read.* The merge begins when the first node of the other side joins. A save that the other side had recomputed looked as lost as the one
  that it had replaced, and the deleted one was kept. The later epoch now breaks that tie.
- *Only `watch` announces steps.* `status` and `export` told of steps whose entry was on no disk, and the run went on saving while nothing could be deleted.
- *A file that cannot be read is as good as missing.* It was the only newer entry, and an older one was written over it. It is now left alone. We did not rename it,
  so that the operator finds it where the log says.

**Two checks asked for the impossible.** One history may stop at a step while another, which has not heard of that, supersedes the step and deletes its pieces.
To those nodes it is an ordinary run, so nothing can prevent it short of never deleting. The merge keeps the step, and it is recomputed. The simulation had demanded
that no listed piece be missing, and 10 of 3,400 schedules with splits failed so, and 1 of 4,000 without. We twice tried to excuse just the saves that some commit had replaced by name, but a side may never
have heard of the save. Now a step that the run has passed, and was not asked to keep, may be missing after a split. In exchange every machine must keep what
its own entry listed when the split ended, but for the last save of a run that it knew as active. The step must still be recomputed and read back.

## Evidence

After the last fix, 3,004 schedules that had never been run had no failure: 1,000 plain ones, 500 each with an operator, broken links, lost records and splits, and four of
1,000 nodes. So had 6,000 just before it. Data folders of a cluster of 1c83617, with finished, forgotten and active runs, went on under this version, kept every needed
file, and then outlived the loss of every record. Its local runs and archives were read and continued. `test_old_saves.py` now repeats most of that, from 310 kB of files that that version wrote.
They include its compiled plug-ins: a test of the layout of `abi.hpp` would miss a change to `World`, or to the meaning of a field.

With the wait for holders and the new coordinator's, 4,100 further new schedules that lose the record had no failure, 2,000 of them on the final code. Nor had seeds 18 to 25 of the campaign with real processes.

## What remains

- If the only newer entry is away for good, the run goes on from the stale step, and nobody can know.
- A holder that is lost or fails between a piece and the entry has a copy without an entry, until it is mended.
- A cluster that has been cut down to one machine shows a step whose entry may never have been on two, with a warning.
