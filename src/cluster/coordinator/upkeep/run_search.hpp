// Notices runs that the record lacks although they have existed, and says why no client may be answered.
//
// Such a run was submitted on another branch of the record: on the other side of a split, or before the
// record went back. Its entry repairs the record, but may be on a node that is away. There are two signs:
//
//   A client has been told of the run. Even a node that was declared gone may be at work, and a stale record
//   does not list every node. So the run is given up only after a further `halo cluster recover`.
//
//   A node has files of it, under an id that this record has never heard of. That run may never have been
//   confirmed, so it takes no operator to give it up.
//
// Either way, every node that the keepers list must first have joined, or be drained or declared gone. The
// record notes the end of each search, so that a node which is lost later does not start it again.
#pragma once

#include <set>

#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/roster.hpp"

namespace halo {

class RunSearch {
 public:
  RunSearch(const Services& services, Registry& registry, const Roster& roster, Keeper& keeper,
            std::function<void()> changed);

  /// The member is new, or its list of entries is.
  void note(const Member& member);
  /// Some coordinator has told a client of the run, before this one proved its office.
  void hear_of(uint64_t run);
  /// Call it after every change and at every tick, while the record has all that the members know.
  void advance();

  bool seeks(uint64_t run) const { return sought().contains(run); }
  /// In words for the operator. Empty if no run is sought.
  std::string obstacle() const;

 private:
  bool is_missing(uint64_t run) const;
  bool is_stray(uint64_t run) const;
  std::set<uint64_t> sought() const;
  bool needs_operator(uint64_t run) const;
  std::vector<Address> absent_nodes(bool departed_too) const;
  void ask_keepers();

  const Services& services_;
  Registry& registry_;
  const Roster& roster_;
  Keeper& keeper_;
  std::function<void()> changed_;

  std::set<uint64_t> told_;   ///< by clients, and not yet noted in the record
  std::set<uint64_t> stray_;  ///< known from files
  uint64_t latest_enrolment_ = 0;
  std::optional<NodeList> list_;                 ///< only while a run is sought
  std::optional<Duration> ask_at_ = Duration();  ///< none while the keepers are being asked
  Lifetime lifetime_;
};

}  // namespace halo
