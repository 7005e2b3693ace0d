# Archives that the nodes write and read

**The problem.** `archive` decompressed, digested and compressed every agent on one thread of the client, and `--from` did it all again. Ten million agents took 9.5 s and 14 s,
which is 11 and 16 hours at 40 billion. A batch job leaves ten minutes. And a job whose nodes had lost both copies of a shard began again at step 0, with a fresh archive beside it.

**The choice.** One mechanism, the *transfer* (`src/checkpoint/transfer`). The client gives each shard to a node, which copies it as it is, checks every entry, and recomputes the digest.
A shard that no node can copy is copied by the client, with the same code. A source is replicas, a file, or the client's own reader; a sink is nodes, a file, or
[a file in another format](exports-where-the-data-is.md). Recorded frames could be one more sink.

## Figures

`bench/archives.py --seed 58`: 48 million agents of `cortex`, 3.25 GB, on 32 nodes of one thread. The machine has 32 virtual cores and one disk. Old and new ran in turn.
The second old run was ended at its limit of 260 s, while the host withheld 615 s of processor time; the first two new runs lost 314 and 68 s so.

| Seconds | Before | Now | The aim |
| --- | --- | --- | --- |
| `cp` and `sync`, in 32 processes | 1.86, 1.59 | 1.50, 1.78, 1.67 | |
| `archive` | 58.6, 51.9 | **2.49, 2.92, 2.76** | 5.3 to 5.7: met |
| Its bytes that reach the client | 100% | 0.02% | 1%: met |
| `--from`, until `submit` succeeds | 68.2, 75.6 | 7.9, 13.3, 6.7 | |
| `--from`, up to the first step | 71.9, 79.5 | **13.1, 17.0, 10.0** | 5.3 to 5.7: **missed** |
| The same two with the nodes' data in memory, which stands for disks of their own | | 3.1, 3.0, 2.8; and 6.6, 6.0, 5.8 | narrowly missed |
| `verify` of the archive | 25.0, 23.5 | 2.17, 2.92, 2.28 | |

**Limits.** To decompress and digest takes 0.5 microseconds an agent, which is 0.75 s on 32 cores, and the disk needs 1.6 s. `archive` takes about their sum, though they should overlap.
`--from` writes three copies of an import before the run is admitted. On one disk that is three times `cp`, so no tuning could meet the aim there.
The remaining 3 s are the restore, which any recovery has too. On 2,000 servers each node moves 1.3 GB and decompresses for 3 s on four threads, so the file system decides: 26 s at 100 GB/s. That was not measured.

Each change alone:

| Change | Gain |
| --- | --- |
| Nodes copy the shards as they are | All of `archive`'s 20 times, and the 6 to 10 times until `submit` succeeds |
| A client's background work on all its cores | All of `verify`'s 10 times. With no node at all, a client archives 10 million agents in 2.6 s, on a busy machine |
| The first layout follows the shards' boxes, and not equal volumes | With 10 million agents, the busiest of 8 nodes read 115 MiB for 152, and the first step came after 1.3 s for 2.3. On 12 nodes, 1.5 s for 1.7. One run each |
| A node decompresses on up to four threads | Not measured: these nodes have one |

## Options that lost

| Option | Why |
| --- | --- |
| Restore straight from the archive, and make the copies beside the steps | The only way to the aim on one disk: it would take the restore's 3 s and little more. Not built. Until the copies are made, the only state of a confirmed run is a folder that its user may delete. Admission, the choice of a source, repair and blame would each need a case for it. With disks of their own it would gain a server about 4 s |
| Hard links for the copies | They are one copy |
| Check only checksums | It saves 0.75 s of processor time. But a job deletes the nodes' data and its earlier archive on this one's word, and only the digest shows that the bytes decompress to the state |
| The metadata names the archive, and the coordinator falls back on it | When all disks are lost, so is the metadata. The job must then submit again anyway, and that serves a partial loss too, with no line in the coordinator. The price: runs of `--cluster-only` do not fall back |
| A list of folders that nodes may use | An option that users must set, and it does not tell a shared folder from a local one of the same name |
| A token file in the folder, beside which nodes make their files | A node that was passed over could wake, and write in a finished archive, or make a removed folder again |

So the client makes an empty draft with a random name for each attempt, and a node can only append to that. This proves that the folder is shared, gives the client no right of the node's, and
fences off a late node: its draft is gone. The price is a creation and a renaming by the client for each shard, 8,000 of each at full size.

## Wrong guesses

- That a watch of a run which the cluster has lost would be refused. It waits for good, so the job's archiver now looks for the run in the status. Losing every disk costs about 100 s, since the cluster needs `recover` twice: for its keepers, and then for the run.
  That test also found that the job's own `recover` wrote a sentence among its JSON events.
- That a fallback may be silent. The first simulated tests of faults passed with the client doing all the work, since the nodes had refused the test's schema. The client now warns, and tests count its bytes.
- That rows "in no set order" could come in any. With several threads, two exports of one step differed in their bytes, which tests and users' checksums rely on. A client now takes entries in the order in which it asked.
- The leader was first called `Transfer`, as is a class of the solver. Unit tests passed, and the program crashed in the other's destructor.
