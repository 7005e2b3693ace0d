# Filters and exports where the data is

**The problem.** Every export sent the whole state to the client, and decompressed it there on one thread, even for a sample of a thousandth. SWC held every agent in memory, and `diff` wrote 64 bytes for each to temporary files.

## Filters

The live page already had nodes thin chunks. Exports now use that, with three additions.

- Fields that are not wanted are set to zero, and the chunk is compressed again. A format for columns would send a little less, but every reader would need it.
- A request carries the schema. Before, a node could thin and digest only the run that it had last stepped, so after a restart it sent everything.
- Thinning can keep all messages and voxels.

With 48 million agents on 32 nodes (`bench/archives.py`; [the runs](archives-by-the-nodes.md#figures)), a sample of a thousandth takes 6.0, 5.5 and 5.2 s for 31.0 and 30.0, and 0.64% of the bytes reach the client, for 100%.
About a third of that is the grid. Decompressing needs only 0.75 s, and an archive takes half the time. The likely cause is that under two chunks are asked of a node at once; it was not traced.

One run each, with 10 million agents on 8 nodes of a busy machine, in seconds:

| HDF5 | `--split` | `--fields diameter` | `--kinds Soma` | `--sample 0.001`, as CSV | `stream` | VTKHDF, `--split` | SWC |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5.5 | 3.7 | 2.4 | 0.8 | 0.8 | 5.2 | 11.6 | 15.5 |

## Split exports

A part is a transfer whose sink converts, so it has the transfer's retries, its fencing and its check of the digest. With 48 million agents it took 18.0, 18.8 and 17.4 s. That is some 12 GB, for which `cp`
would need 6 s. The parts go through the page cache, and each chunk is decompressed twice.

| Option | |
| --- | --- |
| **Parts in HDF5, joined by virtual datasets** | Chosen. h5py and ParaView need nothing new, and the layout is that of the single file. But HDF5 gives fill values for a part that it cannot open, so the parts and their main file get a folder of their own |
| One file, into which nodes write at known offsets | Needs a pass to count first, and a node that was passed over cannot be fenced off |
| VTK's `.pvtu` | Python would need VTK |
| Raw columns, as HDF5's external storage | A file for each shard, kind and field: half a million |
| Nodes start `halo export --part` | A node would run a client's command line |

**Wrong guess.** At first the node itself called the HDF5 library, under a lock, and the figures above are of that. A test with a full folder then crashed both of its nodes: after a close that fails, the library
keeps a dangling file. Each part is now written by a child process, which also lets a node write four at once.

It is off by default, since programs expect one file, and an import refuses virtual datasets. Lines still go through the client, since a parent may be in another shard; they are most of VTKHDF's time.

### A missing part

A reader got NaN and ids of 0 for a part that was missing, and also for every part beyond `ulimit -n`. VTK drew such a file with no complaint. Forty parts were joined in four ways, and read with four versions of the library.

| Joined by | Whole | A part is gone | A part is cut short | Too few descriptors |
| --- | --- | --- | --- | --- |
| Virtual datasets that name the files | Right | Silent | An error from 1.14.6 on | Silent |
| External storage, with relative names | An error, since they are taken from the reader's working folder | | | |
| External storage, with absolute names | Right until the folder moves | An error | **Silent zeros** | Right |
| **Virtual datasets, through external links in their own file** | Right | An error in 2.0.0 | An error in 2.0.0 | An error in 2.0.0 |

The versions were 1.10.8, 1.14.2, 1.14.6 and 2.0.0. The last way was chosen. Its price is that 1.14.6 no longer notices a part that is cut short.
External storage would also read another export's numbers, if that took the old path. A file cannot ask for names relative to itself: only its reader can.

VTK 9.7 has HDF5 1.14.6. So `NumberOfPoints` is joined too, with -1 as its fill value, and VTK fails at a part that it cannot open.

No way was found to make h5py fail with an HDF5 before 2.0. That library takes any source that it cannot open for one that is not yet written, and nothing in a file turns this off.
Plain links to the parts would fail everywhere, but would not open as one table.

We first left that as a known issue, with a check for readers to make. But Debian's own h5py then gave wrong numbers with no error, so `all.h5` now has no virtual datasets. It lists each part's rows, and
`halosim.open_export` joins them. That opens one part at a time, so `ulimit -n` no longer matters, and it notices a part with the wrong number of rows. The price is that readers in other languages loop over the parts.
`all.vtkhdf` keeps its virtual datasets, since VTK fails as it should.

## SWC

| Option | |
| --- | --- |
| Tiles with a margin, as `--box` did | A link may have any length, so each tile needs two readings of everything to know that it is whole |
| Pointer jumping over all joints | Eleven sorts of everything, for an axon of 1,400 segments |
| A field that names the root | Only some models have one |
| **Contract each chunk to fragments, and jump over those** | Chosen: three sorts of everything |

With 2 million agents it writes the same files in 7.8 s for 16.5, on a busy machine and into memory. With 10 million the process takes 580 MB, of which a plain stream on 32 threads takes 550.
The price is paid by `--box`, which now needs temporary files for all agents, where it read them several times. Each file was also synced twice, and its folder once more; now once, and the folder at the end.

**Wrong guess.** The first version carried a climbing fragment into the next round both as itself and as its answer, so the fragments doubled in each round. The test now has long chains, rings and dead parents in tiny buckets.

## Diff

Exact counts in bounded space need 2,000 readings at 40 billion, if all agents differ. Comparing region by region fails when two runs have other ids. So a first reading adds the rows' hashes in four million buckets,
and only buckets that differ are compared, up to 2^25 rows. That is exact for any state if a thousand agents differ, and for any difference up to 16 million agents. Beyond that the counts are estimates, and say so.
Two steps of 10 million agents, which all differ, gave the same answer in 24 s for 39, and 35 s of processor time in both. That machine had twice as much work as cores, so the gain of a quiet one is not known.

## Not done

A file for `--import` is still parsed by one client. Only its compression now uses all cores.
