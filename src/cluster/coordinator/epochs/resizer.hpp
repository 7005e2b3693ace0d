// Brings a running epoch's nodes into line with the crew that a new epoch would have.
//
//   To join    The node loads the model. If the run names its save interval, the epoch stores a waypoint
//              beside its steps, so that a newcomer that fails costs no earlier work. The node then enters
//              the tree with no space, and is given some (balance/resize.hpp).
//   To leave   Its space goes to the others. It is then taken out of the tree, and of the holders for new
//              saves. It counts as one of the epoch's nodes until nothing under way can pass through it.
#pragma once

#include "cluster/coordinator/epochs/epoch.hpp"
#include "cluster/coordinator/epochs/launcher.hpp"

namespace halo {

/// Serves one epoch.
class Resizer {
 public:
  Resizer(const Services& services, Roster& roster, Launcher& launcher)
      : services_(services), roster_(roster), launcher_(launcher) {}

  /// Does whatever is due, and keeps `nodes` up to date. None of them may have been lost. Returns whether
  /// they have changed.
  bool advance(const RunRecord& run, Epoch& epoch, Enrolments& nodes);

 private:
  void look_at_crew(const RunRecord& run, Epoch& epoch, const Enrolments& nodes);
  bool admit(const RunRecord& run, Epoch& epoch, Enrolments& nodes);
  void retire(const RunRecord& run, Epoch& epoch);
  bool dismiss(Epoch& epoch, Enrolments& nodes);
  void change_to(const std::vector<std::string>& names, const RunRecord& run, Epoch& epoch);

  const Services& services_;
  Roster& roster_;
  Launcher& launcher_;

  Duration next_look_{};
  uint64_t roster_version_ = 0;
  Enrolments newcomers_;  ///< of the crew, as it was last seen
};

}  // namespace halo
