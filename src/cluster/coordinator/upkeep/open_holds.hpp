// The readers' holds (checkpoint/hold.hpp) that no node has seen end.
//
// A paused reader does not connect to a node that restarts. Once all have restarted it is *unseen*, and
// nobody can tell it from one that has ended. So its save is kept until the disks need the room. The nodes
// are told the list, and repeat it to the next coordinator, so the list outlives every single process.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/membership.hpp"

namespace halo {

class OpenHolds {
 public:
  /// Takes in the members' latest heartbeats. Returns whether the list has changed.
  bool look(const Membership& membership, Duration now);
  /// Gives up the holds that have been unseen for Hold::grace, and whose saves `may_go`. Returns how many.
  size_t end_unseen(Duration now, const std::function<bool(const SaveId&)>& may_go);

  std::set<SaveId> saves() const;
  /// The runs of the holds that no member now has. Until the first look, the members' lists tell.
  std::set<uint64_t> runs_with_unseen(const Membership& membership) const;
  void add_to(wire::Housekeeping& housekeeping) const;

 private:
  using Key = std::pair<SaveId, Address>;  ///< with its reader

  static Key key_of(const wire::Hold& hold) { return {wire::decode(hold.save()), hold.reader()}; }

  std::map<Key, Duration> last_seen_;
  bool has_inherited_ = false;
};

}  // namespace halo
