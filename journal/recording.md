# Recording without saving

**The problem.** A film of 200 frames took 200 whole saves: 921 MB, a run of 20 s in place of 8, and 343 s to draw. There was no lineage and no spike raster, since the dead are gone
and printing ends at 1,000 lines. Observables could not carry such rows, because they pass through the coordinator.

**The choice.** Three ideas make frames, events, births and deaths one mechanism, and nearly all of it existed.

1. **A row is stored as an agent is**: an id, a position and a record. With a second "model" whose kinds are those records, chunks, their compression, digests, `verify`, transfers and the exporters' converters all serve as they are.
2. **The rows between two saves are a *segment*, which is stored as a state is.** It has a `SaveId` with one more bit, shards and a manifest. So the index of replicas, the reconciler, drains, salvage and `forget` needed a line or none.
3. **Exactly once is a matter of reading, and not of writing.** Rows depend only on the run, so any epoch's segment is right for its steps. The metadata gives each step to one segment, and a reader takes that step from no other.
   Nothing is truncated at a rollback, and no node need know what another has written.

The scheduler lists a segment before any job sees the state that ends it. That one place covers saved steps, unannounced checkpoints, steps that are recomputed, and the replay job, which mends a lost segment just by passing over its steps.

A shard's index has a box for each entry. For rows that box is in (step, series), so the readers' existing test of boxes seeks to one frame.

## Options that lost

These were weighed, and not built.

| Option | Why not |
| --- | --- |
| Rows go up the tree, as observables do | 1% of 40 billion positions is 12 GB a frame |
| Rows are part of the state, and every save has all so far | Exactly once for free, but each save grows with the run, and digests would change |
| Each save's manifest lists all recorded shards | Nodes times saves in every manifest |
| Recorded shards belong to their save, and outlive its other shards | Deletion, the index and the reconciler all go by id, and each would need the exception |
| Nodes append to files of their own, as LAMMPS's `dump` does | A rollback must truncate on every node, also on those that are away, and a lost disk loses rows |
| A run that begins `--from` an archive uploads the earlier rows | They could not be recomputed, and each job would copy the whole past twice. A job's archive links the files of the one before |
| A sample of whole neurons, as the live page has | It reads every record for its root, where a hash of the id reads 16 bytes |

## Wrong guesses

**One segment for each save.** The first build did that, and 4 of 136 simulated schedules failed, three of them with `--save-every 1`: the run did not finish in 200 s, for 2 to 19 s without faults.
No row was wrong. But a new coordinator reads every manifest, and the reconciler copies file by file, so 80 segments made every recovery slow. Now a node holds its part while that fits in one write, 240 KiB,
and if all nodes do, the next segment repeats it and takes its place. The same four seeds pass. Files then grow with the bytes and the epochs, and not with the saves.
The price is that the last segment can be deleted under a reader, who now pins it as it does the last save.

**A node that has no space may leave at once.** It may still hold rows. It now waits for one save, which the epoch plans unannounced.

**Branches inherit `--frames`.** A sweep of 200 branches would have filmed each, with no way to say no. They inherit it no more than `--keep`; only jobs do.

## Films

A film took a command for each frame, and Matplotlib makes a `Path` of every polygon. Now one command streams all frames, Matplotlib draws the axes once,
and NumPy rasterises the agents on eight threads. Single pictures still use Matplotlib's polygons, since users go on drawing in their axes.
