# H5: Nodes that return, and cannot rejoin

The review of 1c83617 found the first cases, but for the node that is out of etcd's reach, which was known before.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node that restarted out of every etcd member's reach never rejoined | Only the store said who leads, and an invitation counts only for a node that has followed somebody | After 15 s without a coordinator, a node asks the witnesses in turn. The store could have given the same answer, slowly, and the role is still won only there | `OneThatRestartsLearnsFromAWitnessWhoLeads` |
| After a power cut two of five witnesses got new addresses, and the cluster waited for the old ones | A seat is an address | A witness notes on its disk under which address it was seated, and names that when it asks for the cluster. A candidate gives it the seat, if that stays silent for 3 s | `MovedWitness` |
| Three sound machines saved nothing while the names of dead ones took 5 s to fail | Asio looks all names up on one thread | Each name has a thread, up to 64, and callers of one name share it | `NameLookups` |

A keeper that was restarted under another spelling of its address had taken two seats. That ended when witnesses were spread over machines.

**Why a seat may move.** Promises are kept by a disk, and not by an address, so a quorum is still one of the same disks. The node has restarted, so the larger quorum applies.
A *copy* of a witness's folder may take the seat while the original is silent. It is then the one old disk that such a quorum allows for, and two copies get one seat.

**An option that lost.** An id in each data folder, with seats by id, would change every message and the record, and would still need the addresses to find anyone.

**Cost.** `keeper/state` and two messages have a new field, and there is one new message. A folder of an earlier version learns its address at its first start.
No quorum is smaller. If every witness moves at once and no keeper is left at its address, none finds another, and the cluster waits.

**Draining the last keeper hung behind a firewall,** every time, with only ports 7400, 7410 and 7411 open. Nodes that are no keepers offered etcd on free ports, so none could ever join it, and the last member had no successor.
Such a node now takes the keepers' ports if its machine has no keeper and they are free. Of several nodes on one machine the first gets them, and the others need ports of their own as before.
`test_all_keepers_can_be_drained_with_only_the_three_ports_open` shows it.

**A coordinator invited nobody** if it had been in no epoch since it started, since it knew of other nodes only from epochs. With many broken links, the holders of an import then never found it, and the run waited for good.
The simulation met that once other changes had shifted its schedules. A coordinator that lacks nodes now asks the keepers for their list. `ACoordinatorThatHasBeenInNoEpochInvitesTheNodesThatTheKeepersList` shows it.
