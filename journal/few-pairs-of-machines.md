# Few pairs of machines hold a save

**The problem.** Ten neighbouring hosts of 40 were lost at once, with no `--rack`, and the run went back to step 0. Each node sent its second copies to the next four in the list of members, and
those of the next save to the four after them. The list is in the order of the nodes' names, so ten in a row took both copies of both saves with them, for certain.

A save is lost if both machines of any one *pair* are, so what counts is how many distinct pairs hold its shards. A node that sends to four and takes from four others makes 4*N* pairs.

| Chance that *f* random machines of *N* take the last save; both saves, in % | Pairs | A lost part is read from | 3 of 40 | 10 of 40 | 5 of 240 | 20 of 2,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before: the next four | 4*N* | 4 | 53; 18 | 100; 100 | 30; 6.9 | 55; 28 |
| **Exchange with four, halfway round the list** | 2*N* | 4 | 28; 6.6 | 99.8; 99.5 | 15; 2.1 | 32; 9.7 |
| Closed groups of four and four | 2*N* | 4 | 29; 6.6 | 99.3; 98 | 16; 2.3 | 32; 10 |
| One partner | *N* / 2 | 1 | 7.4; 0.5 | 78; 60 | 4.3; 0.1 | 9.3; 0.9 |

These are 20,000 draws each, from the sets of pairs as the first column describes them, for parts of four shards. A unit test counts the real placement's fatal triples of 40 against the arithmetic, 2,800 of 9,880.

- **Closed groups gain nothing** over a ring with as many pairs, and need special cases for odd numbers, racks and nodes that share a machine. We had expected them to.
- **One partner is three to ten times safer, and brings a lost part back four times as slowly:** 1.35 GB in 8 s for 2, at the 166 MB/s of [the large run](where-the-time-goes.md). Every single loss waits for that, on spot machines twice a minute. So four stay.
- **Two copies cannot outlive a random quarter of the machines,** however they are placed. That takes `--copies` or `--rack`.
- **But machines do not fail at random.** Those with like names share racks and batches, so partners are now as far apart in the list as can be. A quarter of the list in a row takes no shard of either save, from 20 machines up.

The exchange costs a repair something: a lost node's eight shards are copied from four machines, and no longer from eight. Nodes of a cluster of 9 to 15 now have four partners, where they sent to two or three, and the pairs are no more than they were.
A part of one shard still makes *N* pairs. Copies that the reconciler makes go by a hash, and add pairs until the next save. The wait of 30 s for absent holders is unchanged.

It adds about 35 lines to `checkpoint/placement.cpp`.
