// Notices that the metadata lacks what another timeline has done, and says why no client may be answered.
//
// That timeline is the other side of a split, or was lost when the metadata went back. Its metadata files
// repair the metadata, but may be on nodes that are away. These are the signs of it:
//
//   A client has met a later generation of the store, as `halo cluster recover` bootstraps one.
//   A node has files of an upload whose id this metadata has never heard of.
//   A node has a sketch or a saved step of a run that the metadata lacks.
//   A client has been told of a run, or of a run's saved step, stop or resume, that the metadata lacks.
//
// The search ends when every node that the keepers list has joined since the latest sign, or is drained or
// declared gone. But the last two signs show that confirmed work is missing. A node that was declared gone
// may be at work, and stale metadata does not list every node, so that work is given up only after a further
// `halo cluster recover`. That gives up the step's whole timeline, which may still be growing: it excuses
// every step that comes with no more `losses`. What this timeline tells from then on has more.
//
// The metadata notes the end of each search, so that a node which is lost later does not start it again.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/membership.hpp"
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

class RunSearch {
 public:
  RunSearch(const Services& services, Registry& registry, const Membership& membership, Keeper& keeper,
            std::function<void()> changed);

  /// The member is new, or its list of metadata files is.
  void note(const Member& member);
  /// Takes in what the client knows. The coordinator must have proved its leadership since the request came.
  void hear(const wire::Request& request);
  /// Call it after every change and at every tick, while the metadata has all that the members know.
  void advance();

  bool seeks(uint64_t run) const { return sought().contains(run); }
  /// In words for the operator. Empty if nothing is sought.
  std::string obstacle() const;
  /// The runs that the metadata lacks and that an operator has given up. The `halo cluster recover` that
  /// replaces lost metadata counts as that word, if every node is here. An upgrade gives up millions of
  /// ids, so of those in the metadata only the ones with files in `index` are named.
  std::set<uint64_t> runs_sought_in_vain(const ReplicaIndex& index) const;
  /// Asks the keepers whether every node that has ever been listed is a member, so that there is no other
  /// side. Without `departed_too`, those that were drained or declared gone need not be.
  void ask_if_whole(bool departed_too, std::function<void(bool is_whole)> done);

 private:
  bool is_missing(uint64_t run) const;
  bool is_stray(uint64_t run) const;
  std::set<uint64_t> sought() const;
  bool seeks_generation() const;
  bool lacks(const ToldState& told) const;
  bool is_noted(const ToldState& told) const;
  std::vector<MissingState> sought_states() const;
  bool awaits_word_after(uint64_t declaration) const;
  bool needs_operator(uint64_t run) const;
  void note_confirmed(uint64_t run);
  void note_confirmed(const ToldState& told);
  std::vector<MissingState> states_to_note(bool all_are_heard) const;
  std::vector<Address> absent_nodes(bool departed_too) const;
  void judge_files();
  void ask_keepers();

  const Services& services_;
  Registry& registry_;
  const Membership& membership_;
  Keeper& keeper_;
  std::function<void()> changed_;

  std::map<uint64_t, bool>
      unjudged_;             ///< each run that was missing, and whether its files are more than an upload
  std::set<uint64_t> told_;  ///< by clients or saved steps, and not yet noted in the metadata
  std::vector<ToldState> told_states_;  ///< the same
  std::set<uint64_t> stray_;            ///< known from the files of their uploads
  std::set<Address>
      heard_;  ///< have been members since the latest sign, and the metadata has their metadata files
  uint64_t later_generation_ = 0;  ///< as in Metadata, where it may not be noted yet
  uint64_t latest_session_ = 0;
  bool has_found_no_metadata_ = false;
  std::optional<NodeList> list_;                 ///< only during a search
  std::optional<Duration> ask_at_ = Duration();  ///< none while the keepers are being asked
  Lifetime lifetime_;
};

}  // namespace halo
