// Notices runs that the record lacks although they have existed, and says why no client may be answered.
//
// Such a run was submitted on another branch of the record: on the other side of a split, or before the
// record went back. Its entry repairs the record, but may be on a node that is away. There are two signs:
//
//   A client has been told of the run. It is waited for until every node that the keepers list has joined,
//   since even one that was declared gone may be at work. Only a later `halo cluster recover` excuses those.
//
//   A node has files of it, under an id that this record has never heard of. That run may never have been
//   confirmed, so no node that was drained or declared gone is waited for.
//
// The record notes the end of each search, so that a node which is lost later does not start it again.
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
  std::vector<Address> awaited_for(uint64_t run) const;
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
