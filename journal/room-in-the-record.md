# Room in the record for a run's kept steps

**The problem.** `submit` reckoned 30 bytes a node for each kept step, which is a manifest of one piece a node at best. A node's part of over 128 MB has four. So 13 steps were admitted on 2,000 nodes, and the run failed at about the fifth.
That was found by reading. Three tests in `record_limits_test.cpp` show it on ae355da: a run fails with "too many saves" on the 24 nodes that admitted it, and another after nodes have joined, and `resume` does not look at the record at all.

Bytes of the compressed record for each node of a manifest, with parts of gigabytes, uneven boxes, long names and copies on random nodes:

| Nodes | 1 piece, 1 copy | 1 piece, 2 copies | 4 pieces, 2 copies | 4 pieces, 3 copies |
| --- | --- | --- | --- | --- |
| 32 | 35 | 41 | 97 | 108 |
| 200 | 32 | 37 | 94 | 107 |
| 2,000 | 31 | 37 | 96 | 111 |

Each copy's holder takes about 5 bytes a piece, so with two copies the holders are nearly half of a large manifest.

**The fix** (`cluster/record_room.hpp`).

- The reckoning is an upper bound, which a test holds against such manifests. It also counts the nodes' names and the layout.
- If a run's kept steps would take over a quarter of the record, each has one piece a node. Other saves keep four, so only a recovery from a kept step is slower.
- `submit` and `resume` note on how many nodes the run fits beside the runs that are there. Nodes beyond that are left out, and `status` says why.

| Kept steps admitted, with two copies | 2 nodes | 32 | 1,000 | 2,000 |
| --- | --- | --- | --- | --- |
| ae355da | 5,633 | 848 | 27 | 13 |
| Reckoning four pieces for all | 3,003 | 258 | 6 | 1 |
| Now | 5,363 | 667 | 16 | 4 |

| Option that lost | Why |
| --- | --- |
| Reckon four pieces for all | It refuses half of what small runs rightly keep |
| Reckon from the state's size | Nobody knows that at submission, and tissue grows |
| Let the run fail if the cluster grows | Adding a machine would end a run |
| Leave the holders out of the record's manifests | It nearly halves the largest. It is left for when [manifests leave the record](record-schema.md#when-the-last-two-rows-leave-the-record), which ends all of this |

**A wrong guess.** The first test used 8 nodes and 130 steps, and passed on ae355da: the 96 KiB that are set aside for the history had hidden the error.
