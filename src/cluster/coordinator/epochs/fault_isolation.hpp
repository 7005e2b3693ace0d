// Finds the nodes that bring a fault which no lost node, broken link or refusing disk explains.
//
// After each such fault other nodes are left out, until a step is saved. A round has these trials:
//   1. those whose absence has helped before, if any;
//   2. the node that the fault names, or else the one that saw it;
//   3. to 5. each third of the machines;
//   6. nobody.
// So within a round the run is tried without any one machine, if it can do without a third of them.
// If nodes are seen to damage their messages, a trial without all of those comes in between.
#pragma once

#include <set>

#include "cluster/coordinator/epochs/quarantine.hpp"
#include "cluster/coordinator/facts/membership.hpp"

namespace halo {

class FaultIsolation {
 public:
  static constexpr uint32_t trials_in_a_round = 6;

  /// Begins the next trial.
  void note_fault(const Membership& membership, const Quarantine& quarantine, const std::string& likeliest);
  /// Begins a trial without these nodes, and returns true, unless the last one was without them.
  bool try_without(const std::set<std::string>& nodes);
  /// Ends the search, and puts the suspects in quarantine.
  void note_save(Quarantine& quarantine, Duration now);

  bool has_suspects() const { return !suspects_.empty(); }
  bool suspects(const std::string& node) const { return suspects_.contains(node); }
  /// The trial's epoch has needed the node after all.
  void acquit(const std::string& node) { suspects_.erase(node); }

 private:
  uint32_t faults_ = 0;
  std::set<std::string> suspects_;
  std::set<std::string> convicts_;  ///< the suspects of the last trial that saved a step
};

}  // namespace halo
