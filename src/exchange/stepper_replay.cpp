// A stepper as a stand-in, or as the heir of a lost node (replay.hpp).
#include "exchange/stepper_parts.hpp"

namespace halo {

StepperId Stepper::Parts::sender_for(NodeIndex node, uint64_t state) const {
  const CastPtr& cast = settings_.cast;
  if (!cast || !cast->covers(state)) return links_.stepper_of(node, state);
  if (!cast->is_survivor(node)) return cast->stepper_of(node);
  return replay_->is_stand_in() ? cast->role_of(settings_.self).heir : links_.stepper_of(node, state);
}

std::unique_ptr<Replay> Stepper::Parts::make_replay() {
  if (!settings_.cast) return nullptr;
  // Frames are dealt inside `receive`, whose caller may hold the lock that sending takes.
  const auto forward = [this](StepperId to, Bytes frame) {
    loop_.post([alive = weak_from_this(), to, frame = std::move(frame)]() mutable {
      if (const auto self = alive.lock()) self->sender()(to, std::move(frame));
    });
  };
  return std::make_unique<Replay>(rules_, settings_.cast, own_header(), sender(), forward);
}

void Stepper::Parts::begin_replay() {
  const Cast::Script& script = settings_.cast->script();
  if (!script.has_introductions) introducer_.emplace(rules_, layout_);
  if (!replay_->is_stand_in()) schedule_.end_replay_at(script.last_state - 1);
  schedule_.follow(replay_->plan());
}

void Stepper::Parts::replay(Schedule::Reached reached) {
  if (!replay_->is_stand_in()) {
    replay_->add_own(std::move(reached));
    return report_whole_states();
  }
  reached_step_ = reached.report.step;
  replay_->send_account(std::move(reached));
  if (reached_step_ == settings_.cast->script().last_state) hooks_.handed_over();
}

void Stepper::Parts::report_whole_states() {
  const uint64_t last = settings_.cast->script().last_state;
  while (std::optional<Replay::Whole> whole = stopped_ ? std::nullopt : replay_->take_whole()) {
    const uint64_t state = whole->reached.report.step;
    if (state + 1 == last) {
      runner_.planner().expect(std::move(whole->blocks));
      schedule_.end_replay_at(last);
    }
    if (state == last) schedule_.take_over();
    if (state == replay_->last_witnessed_state()) {
      replay_->confirm();
      hooks_.handed_over();
    }
    for (CompressedChunk& chunk : whole->captured) {
      if (!stopped_) hooks_.captured(state, std::move(chunk), [] {});
    }
    if (!stopped_) tell(whole->reached);
  }
}

}  // namespace halo
