// The one node that writes the register state: the second phase of Paxos, one version at a time.
//
// Committed values, generations and the list of voters all change through this one sequence of register
// states. So a committed value that was persisted is in every later register state, and none is persisted
// after its generation ended. The voters change in two writes, of which the first needs a quorum of both the
// old and the new. A node that is leaving is released by a fresh quorum for a register state that does not
// name it.
#pragma once

#include <utility>
#include <vector>

#include "keeper/protocol/directory.hpp"
#include "keeper/protocol/etcd_members.hpp"
#include "keeper/protocol/peer_tracker.hpp"

namespace halo::keeping {

class Leader {
 public:
  /// The arguments are what a Campaign gave. `won` is written unchanged before anything is built on it.
  Leader(Context& context, RegisterState won, std::set<uint64_t> cleared_empty_disks);

  void tick();
  void heard(const Address& from, const Status& status);
  void broken(const Address& address) { peers_.broken(address); }
  void persist(const Address& from, Persist request);

  /// True once a higher ballot has been promised, or no quorum answers. It should then be destroyed.
  bool deposed() const;
  /// True once this node is leaving, and nothing but the leader's role is left to it.
  bool relieved() const;
  /// Tells the voters to choose another at once. It should then be destroyed.
  void abdicate();
  uint64_t cluster_id() const { return register_state_.cluster_id(); }
  /// The round of that higher ballot, or zero.
  uint64_t outvoted_by() const { return outvoted_by_; }

 private:
  struct Request {
    Address from;
    Persist body;
  };

  void advance();
  bool needs(const Address& address) const;
  bool may_grant(const Persist& request) const;
  bool take_requests();
  bool plan_voters();
  void call_on_an_absent_node();
  void write(const Address& to);
  void answer(const Request& request, bool persisted);

  Context& context_;
  RegisterState register_state_;
  uint64_t call_ = 1;
  bool agreed_ = false;
  uint64_t outvoted_by_ = 0;
  PeerTracker peers_;
  EtcdMembers etcd_members_;
  Directory directory_{context_};
  std::vector<Request> queued_;
  std::vector<Request> writing_;
};

}  // namespace halo::keeping
