// Chooses how each leaving node gives up its region, so that the run pays for that once.
//
//   waiting    For a replacement: a fifth of a node's notice, or while one is loading the model.
//   heir       A replacement catches up beside the run (hand_overs.hpp). It takes over when it has, when it
//   no
//              longer gains, or when time runs out. The others then wait for the steps that it is behind.
//   glide      The region goes to the others, a little in each step.
//   resign     The coordinator passes its role on while the run steps, after a save if the nodes have changed
//              since the last. Its successor adopts the steppers (adoption.hpp), and chooses one of these
//              ways.
//   save       The run saves a step, and restores it without the node, if no other way would end in time.
//
// A node whose heir fails chooses again. One with a deadline is to be gone when three quarters of its time
// have passed. If, at half of it or later, a forecast says that it will not be, the run saves after all.
#pragma once

#include "cluster/coordinator/epochs/epoch.hpp"

namespace halo {

/// Serves one epoch.
class Departures {
 public:
  using Names = std::set<std::string>;

  Departures(const Services& services, Membership& membership)
      : services_(services), membership_(membership) {}

  /// `leavers` are the nodes of the roster that the worker set lacks, and `newcomers` the reverse. The first
  /// may glide only if the others `are_enough` without them. An heir is one of the `spares` if no newcomer is
  /// fit. Returns whether one has been chosen.
  bool review(const RunMetadata& run, Epoch& epoch, const Names& leavers, bool are_enough,
              const Names& newcomers, std::span<const std::string> spares);

  /// Whether the newcomer is not to join now: it may be an heir, or its joining would hold up a glide that is
  /// in a hurry, or be undone by a save.
  bool holds_back(const std::string& newcomer) const {
    return holds_all_back_ || reserved_.contains(newcomer);
  }
  bool has_failed_as_heir(uint64_t session) const { return failed_sessions_.contains(session); }
  /// The roster's names, with heirs in the places of the nodes that they are to take over now. Nothing if
  /// there are none.
  std::optional<std::vector<std::string>> names_with_heirs(const Epoch& epoch);
  /// Whether the node's region is to be saved now.
  bool needs_save(const Member& leaver, const Epoch& epoch) const;
  bool is_to_resign() const;
  /// Whether a successor could adopt the steppers now, as the plans and all nodes tell.
  bool are_adoptable(const Epoch& epoch) const;

 private:
  enum class Way : uint8_t { waiting, heir, glide, resign, save };
  struct Leaver {
    Duration since{};
    Way way = Way::waiting;
    // Of its heir.
    StepperId heir = 0;
    uint64_t session = 0;
    std::optional<uint64_t> reached_step;
    uint64_t least_lag = UINT64_MAX;
    Duration gained_at{}, stepped_at{}, worked_at{};
  };

  void watch_heir(const std::string& name, Leaver& leaver, Epoch& epoch, const Names& newcomers);
  std::string why_heir_fails(const Leaver& leaver, const HandOver& hand_over, const Epoch& epoch) const;
  bool is_ready(const Member& member, const Leaver& leaver, const HandOver& hand_over,
                const Epoch& epoch) const;
  const Member* find_heir(const Member& leaver, const Epoch& epoch,
                          std::span<const std::string> candidates) const;
  bool keeps_machines(const std::vector<std::string>& names, const Epoch& epoch) const;
  Way way_without_heir(const Member& member, const RunMetadata& run, const Epoch& epoch) const;
  bool may_resign(const Member& coordinator, const Epoch& epoch) const;
  bool awaits_replacement(const Member& member) const;
  bool ends_in_time(const Member& member, const Epoch& epoch, double steps, Duration slack = {}) const;

  const Services& services_;
  Membership& membership_;
  std::map<std::string, Leaver> leavers_;
  Names reserved_;
  std::set<uint64_t> failed_sessions_;  ///< of heirs, which now join as others do
  bool holds_all_back_ = false;
  Duration
      unsettled_until_{};  ///< nodes may say that they cannot be adopted, only because others have changed
};

}  // namespace halo
