#include "cluster/coordinator/epochs/feedback_relay.hpp"

namespace halo {
namespace {

wire::Plan::Moment message_of(const Moment& moment) {
  wire::Plan::Moment message;
  message.set_step(moment.step);
  message.mutable_readings()->Add(moment.readings.begin(), moment.readings.end());
  message.mutable_met_in()->Add(moment.met_in.begin(), moment.met_in.end());
  return message;
}

}  // namespace

FeedbackRelay::FeedbackRelay(const World& world, uint64_t first_step, bool is_restored,
                             uint64_t may_end_after)
    : world_(world), first_step_(first_step), may_end_after_(may_end_after), known_step_(first_step) {
  if (!is_restored || world.readings.empty())
    feedback_.emplace(world, first_step, std::span<const GlobalValue>());
}

void FeedbackRelay::take_over(const wire::Agenda& agenda, bool was_saved) {
  adopted_step_ = agenda.through_step();
  needs_globals_ = was_saved;
  for (const wire::Plan::Moment& moment : agenda.moments()) {
    if (moment.step() >= first_step_) adopted_.push_back(moment);
  }
}

void FeedbackRelay::observe(const StepTotal& step, bool is_saved) {
  if (world_.readings.empty()) return;
  if (step.sum.step() != first_step_) {
    look_ahead(step.sum.step());  // The steps of adopted steppers come with no plan between them.
    feedback_->observe(step.observations.numbers());
  } else if (!feedback_) {
    const Bytes chunk = bytes_of(step.sum.globals());
    contradicts_agenda_ |= needs_globals_ && chunk.empty();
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
    if (moment.step >= adopted_step_ || world_.readings.empty()) continue;
    // Bytes are compared, since a reading may be no number.
    contradicts_agenda_ |=
        adopted_.empty() || adopted_.front().SerializeAsString() != message_of(moment).SerializeAsString();
    if (!adopted_.empty()) adopted_.pop_front();
    unsent_.pop_back();
  }
  return step;
}

void FeedbackRelay::add_to(wire::Plan& plan) {
  for (; !unsent_.empty() && unsent_.front().step < plan.through_step(); unsent_.pop_front()) {
    if (!world_.readings.empty()) *plan.add_moments() = message_of(unsent_.front());
  }
  plan.set_globals(string_of(std::exchange(globals_, {})));
}

}  // namespace halo
