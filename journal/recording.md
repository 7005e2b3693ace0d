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

**One segment for each save.** The first build did that, and 4 of 136 simulated schedules failed. The three that were replayed had `--save-every 1`: the run did not finish in 200 s, for 2 to 19 s without faults.
No row was wrong. But a new coordinator reads every manifest, and the reconciler copies file by file, so 80 segments made every recovery slow. Now a node holds its part while that fits in one write, 240 KiB,
and if all nodes do, the next segment repeats it and takes its place. The same four seeds pass. Files then grow with the bytes and the epochs, and not with the saves.
The price is that the last segment can be deleted under a reader, who now pins it as it does the last save.

**Merging had mended that.** A fifth seed, with writes of 512 bytes and so no merging, showed the other half. With a slow processor the coordinator asked for each manifest again after 4 s,
while the answer was only waiting to be parsed, so the queue grew and nothing was repaired for 130 s. It now asks once, and parses a small manifest at once. That holds for kept steps too.

**A node that has no space may leave at once.** It may still hold rows. It now waits for one save, which the epoch plans unannounced. With that wait taken out, only 1 of 30 schedules of joins and drains lost rows, so a test on real nodes drains between two saves. It lost 12,226 of 73,120 births.

**Branches inherit `--frames`.** A sweep of 200 branches would have filmed each, with no way to say no. They inherit it no more than `--keep`; only jobs do.

## Films

A film took a command for each frame, and Matplotlib makes a `Path` of every polygon. Now one command streams all frames, Matplotlib draws the axes once,
and NumPy rasterises the agents on eight threads. Single pictures still use Matplotlib's polygons, since users go on drawing in their axes.

## Figures

On a Zen 5 with three to five times as much work as cores, so processor time tells more than the clock.

**Recording** `--frames every=10,sample=0.01,fields=position --lineage` of `cortex` with `scale=0.5`, for 1,000 steps, gives 274,000 positions, 876,000 births and 367,000 deaths in 42.7 MB: 28 bytes a row.
In a profile on two nodes, hashing the ids takes 0.30%, the rest of the frames 0.17% and collecting the rows 0.30%. Compression and digests, those of the saves included, take 0.84%.
Reading each id once in ten steps is the least that a sample by id can cost without a further column. Whole runs on four nodes are too noisy to show so little:
30.5, 31.2 and 27.9 s of processors without, and in turn with them 25.2, 30.1 and 30.5 s with. Half the main job on 32 nodes takes [about 2% longer](bars-so-far.md), which is within its noise.

| `bench/recording.py` | Seconds | Of processors |
| --- | ---: | ---: |
| 1,001 frames of the somata into Python, with one save | 0.19 | 0.20 |
| The same with 100 saves | 0.72 | 0.24 |
| As CSV; as VTKHDF | 0.49; 0.50 | 0.27; 0.31 |
| The lineage of that run | 0.87 | 0.53 |
| Reading and drawing 201 frames with 10.9 million agents in all, before the last change below | 34.9 | 34.2 |

Twenty of those frames, evenly spaced, take 12.7 s of a processor to draw with Matplotlib's polygons, and 3.4 s now. Making the capsules the innermost axis of the rasteriser's arrays took it, by itself, from 117 to 70 ms for a late frame.
