// Watches the model's rules as the simulated nodes call them, and counts what only those calls show: how
// many steps apart the blocks of one node are, and whether a condition has been met.
#pragma once

#include "agents/model.hpp"
#include "findings.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo::simulation {

class RuleTap {
 public:
  RuleTap(const ModelPtr& model, const sim::SimWorld& world, Findings& findings);

  /// The same model, for the nodes to run.
  const ModelPtr& model() const { return model_; }
  /// By the state that they have read: how many agents have been stepped.
  const std::map<uint64_t, uint64_t>& updates() const { return updates_; }
  /// The node whose process is running has begun an epoch, and so may go back to an earlier step.
  void note_epoch() { highest_steps_.erase(&world_.current()->machine()); }

 private:
  class TappedRules;
  void note_batch(const detail::Batch& batch);

  const sim::SimWorld& world_;
  Findings& findings_;
  ModelPtr model_;
  std::map<uint64_t, uint64_t> updates_;
  std::map<const sim::Machine*, uint64_t> highest_steps_;  ///< that a rule has read, in the present epoch
};

}  // namespace halo::simulation
