# A record that grows

**The problem.** With 3,722 kept steps each etcd took over 1 GiB, and `--keep-every 1` slowed as it went.

**Why.** The record lists every kept step, and each commit wrote all of it. etcd 3.4 holds its last 5,000 to 10,000 writes
in memory, and only the upper figure is a setting. So its memory was thousands of times the record's size.

I expected the slowness to have the same cause. The profile said otherwise: two thirds of the nodes' time was in zstd. At each
save the coordinator parsed every manifest, twice, and each parse made a new decompression context.

| Option for etcd's memory | |
| --- | --- |
| A lower `snapshot-count` | Halves it at best. Done as well |
| Only a version number in etcd, and the record from the witnesses | The smallest, but a new coordinator would need a read from a quorum, which the keepers do not offer |
| A key for each kept step | Leaves the recent history, up to 64 KiB, in every write, and every new field would have to be sorted into parts |
| Old manifests as blobs in the vault | Would also lift the limit of 1 MB, but makes one more kind of file whose loss must be handled |
| **A snapshot, and zstd patches against the record before** | Knows nothing of the record's fields. A snapshot follows every 120 patches, or when they outweigh one |

Also: one context for all manifests; the check before a save reads only the blobs; orders to delete are made four times a second at
most; and a node obeys them from the names that it knows, where it had listed its folder for each.

**Measured** with [kept_steps.py](experiments/kept_steps.py): 216 agents on three nodes, every step kept. Other work had the machine at a
load of 40 to 60 on 32 cores, so the processor time of all nodes and etcd is the figure to trust. One run of each.

| Kept steps | 500 | 1,000 | 1,500 | 2,000 | 2,500 | 3,000 | 3,500 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| etcd's peak at 02fc94b, MiB | 76 | 162 | 274 | 408 | 563 | 709 | 913 |
| Now | 36 | 37 | 41 | 43 | 44 | 47 | 50 |
| Processor time at 02fc94b, ms a step | 24 | 44 | 65 | 92 | 122 | 146 | 179 |
| With the patches and the one context | 15 | 15 | 17 | 21 | 23 | 28 | 30 |
| Now, without the listings too | 14 | 17 | 17 | 19 | 23 | 24 | 24 |
| Wall time at 02fc94b, ms a step | 30 | 50 | 60 | 90 | 145 | 157 | 182 |
| Now | 13 | 30 | 24 | 25 | 36 | 37 | 24 |

**What is left.** A save still costs about 3 ms more for each thousand kept steps, where it was 52. The witnesses sync the whole record at each commit,
and inventories list every file. The limit of 1 MB on the record bounds that.

**etcd's log.** etcd allocates two files of 64 MB for its log as it starts. A node deletes them when it stops its member, but `halo run` kills its
nodes. Nothing ever reads that folder again ([etcd-old-disks.md](etcd-old-disks.md)), so `halo run` now deletes it.
