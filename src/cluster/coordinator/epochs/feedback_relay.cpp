#include "cluster/coordinator/epochs/feedback_relay.hpp"

namespace halo {

FeedbackRelay::FeedbackRelay(const World& world, uint64_t first_step, bool is_restored,
                             uint64_t may_end_after)
    : world_(world), first_step_(first_step), may_end_after_(may_end_after), known_step_(first_step) {
  if (!is_restored || world.readings.empty())
    feedback_.emplace(world, first_step, std::span<const GlobalValue>());
}

void FeedbackRelay::observe(const StepTotal& step, bool is_saved) {
  if (world_.readings.empty()) return;
  if (step.sum.step() != first_step_) {
    feedback_->observe(step.observations.numbers());
  } else if (!feedback_) {
    const Bytes chunk = bytes_of(step.sum.globals());
    feedback_.emplace(world_, first_step_,
                      chunk.empty() ? ChunkView().globals : unpack(world_, chunk).globals);
  }
  if (is_saved) globals_ = pack_globals(world_, feedback_->values());
}

uint64_t FeedbackRelay::look_ahead(uint64_t step) {
  if (!feedback_) return first_step_;
  step = std::min({step, feedback_->horizon(), end_step_.value_or(step)});
  for (; known_step_ < step; ++known_step_) {
    const Moment& moment = unsent_.emplace_back(feedback_->next_moment());
    if (moment.step >= may_end_after_ && moment.ends_run(world_)) end_step_ = step = moment.step + 1;
  }
  return step;
}

void FeedbackRelay::add_to(wire::Plan& plan) {
  for (; !unsent_.empty() && unsent_.front().step < plan.through_step(); unsent_.pop_front()) {
    if (world_.readings.empty()) continue;
    const Moment& moment = unsent_.front();
    wire::Plan::Moment& added = *plan.add_moments();
    added.set_step(moment.step);
    added.mutable_readings()->Add(moment.readings.begin(), moment.readings.end());
    added.mutable_met_in()->Add(moment.met_in.begin(), moment.met_in.end());
  }
  plan.set_globals(string_of(std::exchange(globals_, {})));
}

}  // namespace halo
