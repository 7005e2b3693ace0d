# Manifests leave the metadata

**The problem.** Every kept step's manifest was in the metadata, which holds 1 MB, and in the run's metadata file, which every node syncs at every commit. A manifest is 127 kB on 2,000 nodes.
So 2,000 nodes could keep 4 steps, no run could use more than about 3,400 nodes, and the manifest of a large import did not fit at all.

**The choice.** A manifest is a blob, `<step>-<epoch>-<SHA-256>.manifest`. The metadata lists saves by id alone, as ranges of equal intervals within an epoch.
No two saves have one id, so the id finds the blob in the nodes' inventories. The figures are with those of [the coordinator's loop](coordinator-thread.md).

| Was in the metadata | Is now |
| --- | --- |
| The manifests of the kept steps, the previous save and the spares | Blobs. A range of ids takes about 15 bytes, and a recovery or an irregular `--keep` begins a new one |
| The import's manifest | A blob that the client stores last. Several imports can have one id, so the metadata names it in full |
| The last layout, with each node's name and memory | In each save's blob. The metadata keeps the sum of the memory |
| The names of the epoch's nodes | Their number. A new coordinator was nearly always in that epoch, and remembers them |
| The table of drained nodes, up to 4,096 rows | The latest 128 to 256 rows. The whole table was already on every node, in the metadata file of run 0, and a new coordinator fetches it from there |

## How safe it is

A manifest used to be on every node. Now it is on **every node that holds the save's first shard**, before the commit, and the reconciler keeps it so and adds a spare copy.
Any loss of machines that takes the manifest has taken that shard too. It also brings no new fatal pair, so two saves in a row still share none.
Nothing is deleted for want of a manifest: deletion goes by ids, and the shards of a save whose manifest is away are copied and drained by the inventories alone.

What is weaker:
- It is one more file that can be damaged. With one copy, as on a single node, that loses the step, as damage to any shard does.
- On shared storage a lost file is taken from the folder of a node that has gone, by its name. The metadata has only the names of the import's manifest and the last save's, so any other must be [searched for](#salvage-by-id).
- A step that has lost its manifest is checked against the digest in the history. One that a merge took from another history is not in it, and is then recomputed unchecked.
- The keepers refuse a seat only to the folders in the metadata's rows. An older one that has also lost its file `drained` can have a seat until the coordinator hears of it.

## Salvage by id

**How it showed.** An independent check killed the three holders of an older kept step's manifest on shared storage, and the coordinator. `halo verify` failed for 36 s, and the step was recomputed while its files lay in their folders.
We had listed that here as a weakness, and missed that the manual promises the opposite.

**The fix.** A state whose manifest has no known name lacks the file `<step>-<epoch>-.manifest`, which the reconciler salvages like any other. The node that is asked copies the first `<step>-<epoch>-*.manifest` in
another folder that reads without a fault. Its next inventory gives the name, the coordinator checks the content against that, and the shards follow by name. No message or format changed.

The same promise had a second hole: a replay began 30 s after a loss even if a salvage was under way. It now waits up to 5 minutes more, as a recovery does, unless the salvage has failed. `KeptStepOnSharedStorage` tests both.

| Not built | Why not |
| --- | --- |
| Dropping `last_manifest`, as we first meant to | It also has the length and the index's checksum, without which damaged copies cannot be put together. And a recovery would list folders where it now looks up one name |
| Nodes list the folders of gone nodes in their inventories | A node would have to know who has gone, and every one would report the same files |

The search lists the run's folder of one node after another until it has a match. That has not been timed on thousands of folders.

## Options that lost

These were weighed, and not built.

| Option | Why not |
| --- | --- |
| A hash for each kept step in the metadata | About 100 bytes each, so 1,000 steps take the whole allowance of 100 kB |
| An index blob that lists the kept steps, as [first planned](record-schema.md) | Three disks would take every kept step with them. And a merge of two histories, which is a pure function, would have to fetch |
| Every manifest on every node | As many entries in the coordinator's index as the shards have, and 1,000 files to fetch for each node that joins |
| No manifests: the inventories have each shard's name, length and checksum | Nothing would tell that a save is complete, which of two files of one name is right, or what to salvage |
| Small manifests stay in the metadata | Two ways, and the one for large clusters would be the one that hardly any test takes |
| The table of nodes as a blob | It belongs to no run, so it would need its own rules for copies and deletion. A file on every node already had it |

**Readers.** An archive has its manifest attached to its metadata, and so has a release's run when it is read without a migration. A catalogue attaches the latest few, and a reader asks for any other.
`halo migrate` writes the blobs before the metadata that needs them. Every node makes the same bytes.

**Wrong guesses.** The first build deleted every manifest at the next tidying, since nodes kept blobs by name and shards by id. And migrating a run's folders one by one left a moment with one copy of each manifest,
which the test that kills `halo migrate` at every write found. All folders now get all manifests first.
