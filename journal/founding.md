# Founding a cluster once

## The problem

Five nodes, with a step announced. All were killed, the three keepers were wiped and started, and the other two came 8 s
later. The keepers had founded an empty cluster by then, and the survivors joined it and overwrote the only records of the run.
Had they been paused, there were two clusters. `tests/system/test_founding.py` does both.

There were two faults. Empty keepers founded a cluster after a wait of 1.5 s, however often they had done so before. And records
were compared by ballot alone, which means nothing between records of different origin.

A first start had to stay `halo cluster init`, copy the files, `halo node` everywhere. That sets a limit: keepers with empty
folders and a fresh copy of the first files are, bit for bit, at a first start. No protocol can tell them otherwise. So the
founding must be remembered in as many other places as can be, and a cluster formed in ignorance must be harmless.

## Options

These were weighed by argument; only the last was built.

| Option | Why not |
| --- | --- |
| A longer wait | Any wait is too short for some outage, and every first start pays it |
| A command or flag that founds, as CockroachDB's `init` and etcd's `--initial-cluster-state` | One more step for every script. A flag ends up in the systemd unit, and then founds at every start |
| A token from `halo cluster init` that the founder deletes | Each copy of the files has one, and the operator's copy is never used up |
| Nodes do nothing until a client founds the cluster | Scripts ask for `halo status` before they submit, so any client would have to found. And etcd's start would be added to the first run |
| The right to found expires | Safety would rest on clocks, and files that were made last week would fail |
| **Lineages, and the first submission founds** | |

## The design

Keepers that are all empty begin a *lineage*: a random number in their first record, which every later record keeps.
Until something is confirmed, a lineage is worth nothing, and may be dropped. The first anchor with a value, which is the first
submission, *founds* the cluster in that lineage.

1. A witness that accepts such an anchor is bound to the lineage by the same write to its disk.
2. Every keeper's message, every request and every response carries the founding that its sender knows. Whoever hears of one is bound too.
3. A bound node takes records and ballots only from nodes that are bound to the same lineage, and never begins a lineage.
4. A node that is bound while it holds a record of another lineage drops it. That record had no anchor, or the node would have been bound already.
   It draws a new incarnation, so the witnesses treat it as the empty disk that it is.
5. Nodes and clients write the founding beside the keys, in `known.toml`, which outlives a wiped data folder and goes along with copies.

Rules 1 to 4 are the safety: whatever happens to the files, no node gives up a record that has an anchor, except for a newer one of its
lineage. Rule 5 only makes it rare that an empty cluster is formed at all. The coordinator's term has the lineage too, since both clusters count
generations and revisions from 1, and a survivor's heartbeat would otherwise enrol it with the empty one.

The wait of 1.5 s is gone.

## Wrong guesses

- *Bind a node when the keepers first agree.* Two candidates at a first start can draw two lineages, of which one is never chosen, and its
  node would be shut out for good. A rule for who gives way between two unused lineages was then needed. Binding at the first anchor needs
  none, since that lineage was chosen long before, and it lets an unused cluster be wiped and started again.
- *Write it into `cluster.toml`,* as FoundationDB does with its cluster file. That file is the user's, with their comments, and a damaged one
  stops every node. A damaged `known.toml` only counts as missing.
- *A client reads its files when it starts.* In seed 900002302 one had started before the founding, and got its first answer from an empty cluster.

## What is left

If a run is submitted with unused files to keepers with unused files, while every other machine and client is away, the cluster is founded twice.
Both keep their data and refuse each other's nodes. An operator must choose.
