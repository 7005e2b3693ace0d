// The Keeper of a cluster: the protocol alone, with no I/O of its own.
//
// Up to five *voters* keep one small register state on their disks: the committed value, the generation, and
// who runs etcd. They cannot keep it in etcd, as it is what etcd is rebuilt from. One of them, the *leader*,
// writes it. The stages, each in its own file:
//
//   voter          promises and accepts, and answers only once that is on its disk
//   campaign       finds the newest register state and makes this node the leader
//   state_search   looks further for that state, if the campaign's quorum is in doubt
//   leader         writes the next register state to a quorum; voter_choice says who should vote
//   directory      lists all nodes, so that the leader can call those that have lost their way
//   etcd_members   decides who runs etcd, and when it is bootstrapped anew
//   member_runner  runs this node's etcd member, if the register state says so
//   audience       passes the generation and etcd's endpoints on to followers
//   follower       hands them to the node, and sends its committed values to the leader
//
// It is right for the reason that Paxos is: any two quorums share a voter that remembers. A voter
// that has restarted may not remember, so it counts only towards a larger quorum (register_state.hpp) until
// the leader has seated it again.
#pragma once

#include <memory>

#include "keeper/cluster_file.hpp"
#include "keeper/etcd.hpp"
#include "keeper/keeper.hpp"
#include "platform/disk.hpp"

namespace halo {

/// `seed` must differ at every start of every node. Nodes with the same `machine` can be lost together; if it
/// is empty, the node is a machine of its own. The same goes for `rack`.
std::unique_ptr<Keeper> make_agreed_keeper(Loop& loop, Network& network, Disk& disk, keeping::Etcd& etcd,
                                           ClusterFile file, uint64_t seed, const std::string& machine = {},
                                           const std::string& rack = {});

}  // namespace halo
