// Decides which members get a part in a run's epochs.
//
// It leaves out those on probation, and those too small for their share. Either kind is taken after all if
// the rest are too few, or lack the memory. A crew's *room* is the size of the state that it could hold if
// every node had an equal share: its smallest node's memory times their number.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/epochs/probation.hpp"

namespace halo {

class CrewChooser {
 public:
  CrewChooser(const Services& services, const Roster& roster, Probation& probation)
      : services_(services), roster_(roster), probation_(probation) {}

  Crew choose(const RunDefinition& definition);
  /// Why the last choice left the node out. Empty if it did not, or if the node is leaving.
  std::string why_left_out(const std::string& node) const;
  bool leaves_any_out() const { return !left_out_.empty(); }

  /// Regions will be equal boxes, so the fullest of `old` tells how much room is needed.
  void expect_equal_boxes(const Ownership& old);
  /// Until the members change, leaves nobody out.
  void take_everyone() { everyone_at_ = roster_.version(); }
  void note_launch(const Crew& crew);
  /// Some node of the last launch has run out of memory. Returns whether another crew has more room.
  bool note_shortage(const RunDefinition& definition);

  Probation& probation() { return probation_; }
  void forget_run();

 private:
  const Services& services_;
  const Roster& roster_;
  Probation& probation_;
  double room_needed_ = 0;
  double room_launched_ = 0;
  std::optional<uint64_t> everyone_at_;  ///< a version of the roster
  std::map<std::string, std::string> left_out_;
};

}  // namespace halo
