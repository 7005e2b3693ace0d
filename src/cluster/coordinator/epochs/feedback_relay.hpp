// Turns the observables that come up an epoch's tree into what the plans must tell the rules: the readings
// and conditions of each step, and the global values of each save. It also finds the step with which the
// model ends the run.
#pragma once

#include <deque>
#include <optional>

#include "agents/feedback.hpp"
#include "cluster/tree.hpp"
#include "cluster/wire.pb.h"

namespace halo {

class FeedbackRelay {
 public:
  /// `world` must outlive this. A first state that `is_restored` has global values, which come with its sum.
  /// The run has gone on from any ending up to the step `may_end_after`.
  FeedbackRelay(const World& world, uint64_t first_step, bool is_restored, uint64_t may_end_after);

  /// For an epoch that adopts steppers. The moments that they have been sent are worked out again, and
  /// compared. A first state that `was_saved` by this run must come with its global values.
  void take_over(const wire::Agenda& agenda, bool was_saved);
  /// Whether one of those has come out otherwise. No plan may be sent from then on.
  bool contradicts_agenda() const { return contradicts_agenda_; }

  /// Takes every step in turn. If that `is_saved`, the next plan brings its global values. Throws Corrupt.
  void observe(const StepTotal& step, bool is_saved);
  /// Returns how far towards `step` the readings allow the nodes to go, and the model wants them to.
  uint64_t look_ahead(uint64_t step);
  /// That the model has chosen, once `look_ahead` has come to it.
  std::optional<uint64_t> end_step() const { return end_step_; }
  /// Adds what the nodes still lack to go as far as the plan allows.
  void add_to(wire::Plan& plan);

 private:
  const World& world_;
  const uint64_t first_step_, may_end_after_;
  std::optional<Feedback> feedback_;  ///< once the first state's global values are known
  std::deque<Moment> unsent_;         ///< the moments that no plan has had
  uint64_t known_step_;               ///< that the moments so far lead to
  std::optional<uint64_t> end_step_;
  std::deque<wire::Plan::Moment> adopted_;  ///< that have yet to be compared
  uint64_t adopted_step_ = 0;               ///< that those lead to
  bool needs_globals_ = false, contradicts_agenda_ = false;
  Bytes globals_;  ///< of the save, until a plan takes them
};

}  // namespace halo
