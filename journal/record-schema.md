# The record's schema, and its one conversion

**The problem.** Each version that changed the record had left code in the coordinator to read what the one before had written: counts of an earlier program's changes,
lists of runs that were forgotten before an upgrade, entries that a node made at each start, two lineages for one folder, and a `recover` that watched for peers of another version.
That was ten fields and some 400 lines, in the paths that decide what is deleted. It still had three open bugs (U1, U3 and most of W36), all in ways through commits that were never released.

**The choice.** Running code knows one format, whose first byte is 2. All three releases wrote 1, and `src/migrate/record.cpp` converts that while the node is stopped.

## The schema

| Part | Fields | Grows with |
| --- | --- | --- |
| The cluster | version, author, branch, epochs | nothing |
| Run ids | uploads, forgotten, abandoned, inherited, missing, lost | ranges of ids |
| A run: what was submitted, how far it has come, merging, orders, faults | see `RunRecord` | nothing, but for a history of 64 KiB at most |
| A run's files | `imported`, `saves`, `previous_save`, `spare_saves`, `ownership` | **nodes times kept steps** |
| The nodes | `members`, and the table of their states | **nodes** |

A field that a release has stored keeps its number and meaning, or is `reserved`. So a stored value is parsed twice: as today's message, and as a frozen one that has only the dropped fields (`record_releases.proto`).
To drop a field, reserve its number, add it to the frozen message if its content is still needed, and extend `convert_run` or `convert`. No second migration is needed until the next release.

### When the last two rows leave the record

They are to become blobs that are named by their hash, which is what chapters of history are already. This was the plan. [What was built](manifests-as-blobs.md) has no index blob, and its first byte is 3.

| Today | Then |
| --- | --- |
| `saves`, `imported`, `previous_save`, `spare_saves`: manifests | One blob for each manifest. The record names those of the import, the last save, the one before and any spares, each with its `SaveId` and digest, which is all that a merge compares |
| The kept steps, all in `saves` | One *index* blob that lists the kept steps' manifests. It is rewritten only when a kept step is added, and chained like the chapters if that gets long. A manifest each would be 100 kB for 1,000 steps, which is the whole allowance |
| `ownership` and `members` | In the last save's manifest blob |
| The table of nodes | A blob. The record and the entry of run 0 keep its hash and its version vector, so that `covers` needs no fetch |
| `most_nodes`, and `record_room` | Deleted |

- A manifest's blob must be on two machines before the commit that names it, and is then repaired before any piece: without it no piece can be read. A lost manifest is a lost save.
- Manifests should drop their holders. The coordinator never believes them, and they are half of the bytes ([figures](room-in-the-record.md)).
- The conversion stays a pure function. A blob's name is its hash, so every node makes the same blobs from its own entries and writes them into its own vault: they are further `FileChange`s, before the entries that name them.
- A merge needs the manifests of both histories to tell which saves can be read. `RecordRepairer` must fetch those as it fetches entries, and count one that it cannot get as unreadable.

## What the conversion does

| From | To | Why |
| --- | --- | --- |
| A record with no branch (02fc94b, 1c83617) | Each run counts the record's version on branch 0, and gets an activation by its place | Those records form one line, on which the version tells the newer |
| A witness's file of those releases | Also an entry for each run **of which that folder has a file** | Otherwise a `recover` among other machines overwrites the only list of its runs |
| Ids that were given out, and are not listed | `lost_runs` | Their files are then neither waited for (U3) nor deleted |
| An entry that ae355da ignored | Removed | It was made from a former witness's record, for a run that was forgotten |
| Any run | Marked as one that may be [the latest](latest-run.md) | An entry alone cannot tell, and all nodes must make the same bytes of it |
| The runs of a record | All but the last lose the mark, unless that had a rival. Each counts one change on branch 2 | So the record covers its entries, and replaces them at its first commit |
| An active run | Stopped | No node may step a plug-in of an earlier release |
| A layout that gives a node several boxes (02fc94b) | None | It is only a hint for the next layout |
| Lineage 0 | 1, which every local run now has from the start | |

Files are changed in an order after any part of which a second conversion gives the rest. `NodeConversion.GivesTheSameBytesWhereverItIsCutOffAndRepeated` cuts it at each.

| Option that lost | Why |
| --- | --- |
| Number the fields afresh | Every message would need a frozen copy and a copying function, for looks alone |
| Make no entries for the older releases | The simplest end of U1, since Paxos outranks a former witness. But it gives up confirmed runs where ae355da kept them |
| Make entries for every run of a witness's record | That is U1: a former witness lists runs that were forgotten long ago. A node that was running then has deleted their files, which is the sign that is used |
| Count unlisted ids as forgotten | 1c83617 reckoned so itself. But after a `recover` two lines give out the same serial numbers, and the files of a confirmed run would be deleted |

**What remains.** A witness that was off while a run was forgotten, and for 32 more, and until the upgrade, brings that run back with its files. Nothing tells it from a run that a `recover` had lost, so it is kept.
It is stopped, and commands ask for `--run`. A node that joined after a run had ended makes no entry for it, so that run has only its old release's protection until the first start.

**Wrong guesses.** The first draft kept an active run active in the record and stopped it only in the entries, which needed two versions of one run. Stopping it everywhere removed that.
