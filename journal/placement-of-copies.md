# Placement of copies

*The figures were recorded in 7c67988, and none is of later code.*

**The problem.** When a machine is lost, its 530 MB must come back within seconds, over links that were
measured at 45-135 MB/s. The list of what is where must fit in one etcd value for 2,000 nodes.

**The unit.** These figures are computed, not measured:

| The unit that is copied | Files, for each node | To read a lost node's part at 45 MB/s from each holder | Chance that two of 1,000 machines, lost at once, take a piece with them |
| --- | --- | --- | --- |
| A node's whole part, to one partner | 2 | 11.8 s | 0.2% |
| **A quarter of it** | 8 | 2.9 s | 0.8% |
| A block, to any node (500 blocks) | 1,000 | as fast as it can be taken in | 63% |

Each file costs two syncs and a line in the manifest. Spreading further gains little, since the few
neighbours that take over the region have links no faster than the holders'. So a part is cut into at most
four pieces, of at least 32 MB. Blocks stay the unit of *reading*: each piece has its own index of boxes,
and a holder clips a parcel to the region that is asked for. With 1,000 nodes the manifest measures 69,665
bytes, holders included (`tests/unit/checkpoint/manifest_test.cpp`).

**The first copy stays on the node that made it.** It costs no network, and after a rollback most of a
region is read from the node's own disk. The other goes to another rack if racks are named, else another
machine, and only in `halo run` to another node of the same machine.

**Which one.** Hashing a piece's name would be even only on average, and every save waits for the node that
was dealt the most. So the four pieces go to the next four fit nodes in the list of members. That alone would
send a whole rack's copies to the first four nodes of the next rack, so each node starts as much further on
as it stands in its own rack or machine. In the test every node then takes exactly four pieces, with racks in
runs, racks interleaved, and four nodes on each machine. Racks of unequal size cannot be even.

**When a holder fails during a save**, the parcels that it missed are already freed. Keeping them until both
syncs would hold a quarter of the state for longer, and restarting would waste the good copy. Instead the
stream goes on to the other holder, and a third node then copies the piece from that one. This is the same
code that repairs after a loss and empties a node that is leaving. If both fail, the save fails and says why.

**Deleting.** An order to delete could arrive late, from a coordinator that has been replaced. A fence would
have to be stored, and an old disk would forget it. So an order names the moment at which it was made, and
spares whatever was begun after it. No later coordinator can want a save that was older than that moment
and not in the record, so the order is harmless whenever it arrives.

**Known limit.** A reader can put a piece together from two copies that are damaged in different
places, and `halo export` does so from a folder. A running cluster drops each damaged copy from its list as
soon as it is noticed, so it counts such a piece as lost, and recomputes from an older state.
