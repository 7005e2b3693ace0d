// What the plans since the last announced step have asked of all nodes. A node keeps it for an epoch that may
// adopt its stepper (coordinator/epochs/adoption.hpp), since the coordinator that made those plans may be
// gone.
#pragma once

#include <deque>
#include <optional>

#include "cluster/wire.pb.h"

namespace halo {

class KeptAgenda {
 public:
  /// With the layouts and the open segment of a node's first state.
  explicit KeptAgenda(const wire::Begin& begin);

  void add(const wire::Plan& plan);
  /// A replay amends the last order to save, and uses up ids.
  void note_replay(const wire::Adoption& adoption);
  /// It lacks the topology, and the count of plans.
  wire::Agenda encode() const;
  /// The plan that takes this agenda as far as `furthest`. Throws Corrupt if that does not follow from it.
  wire::Plan catch_up_with(const wire::Agenda& furthest) const;

  /// The last that has been ordered.
  std::optional<uint64_t> saved_step() const;
  uint64_t announced_step() const { return announced_step_; }
  /// No heir that it has heard of has had this id, or a greater one.
  uint32_t next_heir() const { return next_heir_; }

 private:
  wire::Agenda fixed_;  ///< all but the lists
  std::deque<wire::Plan::LayoutChange> layouts_;
  std::deque<wire::Plan::Moment> moments_;
  uint64_t last_move_ = 0;  ///< the step in which the last change of layout begins
  uint64_t announced_step_ = 0;
  uint32_t next_heir_;
};

}  // namespace halo
