// The one node that writes the record: the second phase of Paxos, one version at a time.
//
// Anchors, generations and the list of witnesses all change through this one sequence of records. So
// an anchor that was secured is in every later record, and none is secured after its generation ended.
// The witnesses change in two writes, of which the first needs a quorum of both the old and the new.
// A node that is leaving is released by a fresh quorum for a record that does not name it.
#pragma once

#include <utility>
#include <vector>

#include "keeper/protocol/directory.hpp"
#include "keeper/protocol/membership.hpp"
#include "keeper/protocol/peers.hpp"

namespace halo::keeping {

class Steward {
 public:
  /// The arguments are what a Campaign gave. `won` is written unchanged before anything is built on it.
  Steward(Context& context, Record won, std::set<uint64_t> cleared_empty_disks);

  void tick();
  void heard(const Address& from, const Status& status);
  void broken(const Address& address) { peers_.broken(address); }
  void secure(const Address& from, Secure request);

  /// True once a higher ballot has been promised, or no quorum answers. It should then be destroyed.
  bool deposed() const;
  /// True once this node is leaving, and nothing but the steward's role is left to it.
  bool relieved() const;
  /// Tells the witnesses to choose another at once. It should then be destroyed.
  void abdicate();
  uint64_t lineage() const { return record_.lineage(); }
  /// The round of that higher ballot, or zero.
  uint64_t outvoted_by() const { return outvoted_by_; }

 private:
  struct Request {
    Address from;
    Secure body;
  };

  void advance();
  bool needs(const Address& address) const;
  bool may_grant(const Secure& request) const;
  bool take_requests();
  bool plan_witnesses();
  void call_on_an_absent_node();
  void write(const Address& to);
  void answer(const Request& request, bool secured);

  Context& context_;
  Record record_;
  uint64_t call_ = 1;
  bool agreed_ = false;
  uint64_t outvoted_by_ = 0;
  Peers peers_;
  Membership membership_;
  Directory directory_{context_};
  std::vector<Request> queued_;
  std::vector<Request> writing_;
};

}  // namespace halo::keeping
