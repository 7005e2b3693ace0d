# Witnesses and machines

## The problem

Copies were kept apart by `--machine`, and witnesses by the host in their address. In an independent test, five nodes with addresses of their own shared
`--machine a`, as containers do. They took all five seats before a second machine came. Steps were announced as on two machines, and were lost with `a`:
no other node had the record, so `halo cluster recover` had nothing to go on from. The file's keepers were never checked at all.

## Who is a witness

These were weighed by argument; only the last was built.

| Option | Why not |
| --- | --- |
| Compare machines only when a witness is added | Three keepers on one machine stay a majority of any five |
| Two witnesses on each of two machines | It outlives the crash of one node. But one machine's disk going back is then two old disks, and quorums allow for one |
| Always one witness on a machine | A local run would have one witness, and stand whenever that node is killed |
| **One on each machine, unless there is only one machine** | |

Witnesses that span two machines are never changed to a list that does not, except by `halo cluster recover`. The price is paid by two machines with several nodes each. They
have two witnesses, and wait while either of those nodes is down, although its neighbour could step.

## The moment between

A second machine can join, step and save before the steward has given it a seat.

| Option | Why not |
| --- | --- |
| The coordinator says with each commit how many machines must hold it | A new coordinator's first commit comes before it has a roster, and confirms whatever it found |
| Every commit needs two machines | A cluster with one machine could not even say that it waits for a second |
| **A node gets the store only once no other machine has most of the witnesses** | |

Without the store a node is not enrolled, so it holds no copy, and nothing can be announced as on two machines. The coordinator needed no change.

A witness tells the steward of its last five followers. Those now include each machine among them before a second node of any, or the one node of a second machine would
seldom be seen among hundreds of the first.

**Test.** `test_nodes_of_one_machine_do_not_take_every_witnesss_seat`.
