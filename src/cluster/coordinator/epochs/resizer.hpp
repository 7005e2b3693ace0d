// Brings a running epoch's nodes into line with the worker set that a new epoch would have.
//
//   To join    The node loads the model. The epoch stores a state beside its steps (save_tracker.hpp), so
//              that a newcomer that fails costs no earlier work. The node waits for that, and then enters the
//              tree with no space, and is given some (balance/resize.hpp).
//   To leave   Its space goes to the others, or to an heir (departures.hpp). It is then taken out of
//              the tree, and of the replicas for new saves. It counts as one of the epoch's nodes until
//              nothing under way can pass through it.
#pragma once

#include "cluster/coordinator/epochs/departures.hpp"
#include "cluster/coordinator/epochs/launcher.hpp"

namespace halo {

/// Serves one epoch.
class Resizer {
 public:
  Resizer(const Services& services, Membership& membership, Launcher& launcher)
      : services_(services), membership_(membership), launcher_(launcher) {}

  /// Does whatever is due, and keeps `nodes` up to date. None of them may have been lost. Returns whether
  /// they have changed.
  bool advance(const RunMetadata& run, Epoch& epoch, Sessions& nodes);
  /// For an epoch that is still restoring: whether a node that it lacks is ready to step.
  bool has_newcomer(const RunMetadata& run, Epoch& epoch, const Sessions& nodes);
  const Departures& departures() const { return departures_; }

 private:
  std::vector<std::string> ready_newcomers(const RunMetadata& run, const Sessions& nodes);
  bool may_lack_links(const std::string& newcomer, uint64_t session, const Sessions& nodes);
  void look_at_worker_set(const RunMetadata& run, Epoch& epoch, const Sessions& nodes);
  bool admit(const RunMetadata& run, Epoch& epoch, Sessions& nodes);
  void review_departures(const RunMetadata& run, Epoch& epoch, const Sessions& nodes);
  void hand_over(const RunMetadata& run, Epoch& epoch, Sessions& nodes);
  void retire(const RunMetadata& run, Epoch& epoch);
  bool dismiss(Epoch& epoch, Sessions& nodes);
  void change_to(const std::vector<std::string>& names, const RunMetadata& run, Epoch& epoch);

  const Services& services_;
  Membership& membership_;
  Launcher& launcher_;

  Duration next_look_{};
  uint64_t membership_version_ = 0;
  Sessions newcomers_;                  ///< of the worker set, as it was last seen
  std::vector<std::string> spares_;     ///< for which it had no place
  std::set<std::string> leavers_;       ///< the roster's nodes that it lacked
  bool are_enough_ = true;              ///< the roster's others
  std::set<uint64_t> tested_sessions_;  ///< of failed heirs
  Departures departures_{services_, membership_};
};

}  // namespace halo
