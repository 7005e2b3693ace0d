// The Keeper of a cluster: the protocol alone, with no I/O of its own.
//
// Up to five *witnesses* keep one small record on their disks: the anchor, the generation, and who
// runs etcd. They cannot keep it in etcd, as it is what etcd is rebuilt from. One of them, the
// *steward*, writes it. The stages, each in its own file:
//
//   witness        promises and accepts, and answers only once that is on its disk
//   campaign       finds the newest record and makes this node the steward
//   record_search  looks further for that record, if the campaign's quorum is in doubt
//   steward        writes the next record to a quorum; witness_choice says who should witness
//   directory      lists all nodes, so that the steward can call those that have lost their way
//   membership     decides who runs etcd, and when it is founded anew
//   member_runner  runs this node's etcd member, if the record says so
//   audience       passes the generation and etcd's endpoints on to followers
//   follower       hands them to the node, and sends its anchors to the steward
//
// It is right for the reason that Paxos is: any two quorums share a witness that remembers. A witness
// that has restarted may not remember, so it counts only towards a larger quorum (record.hpp) until
// the steward has seated it again.
#pragma once

#include <memory>

#include "keeper/cluster_file.hpp"
#include "keeper/etcd.hpp"
#include "keeper/keeper.hpp"
#include "platform/disk.hpp"

namespace halo {

/// `seed` must differ at every start of every node. Nodes with the same `machine` can be lost together; if it
/// is empty, the node is a machine of its own.
std::unique_ptr<Keeper> make_agreed_keeper(Loop& loop, Network& network, Disk& disk, keeping::Etcd& etcd,
                                           ClusterFile file, uint64_t seed, const std::string& machine = {});

}  // namespace halo
