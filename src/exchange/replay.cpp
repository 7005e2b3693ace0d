#include "exchange/replay.hpp"

#include <fmt/format.h>

namespace halo {

Replay::Forwarder::Forwarder(const Replay& replay, const FrameHeader& first)
    : dealer(replay.rules_, *replay.cast_), links(first, replay.forward_) {
  links.limit_logs(0);
}

Replay::Replay(const StepRules& rules, CastPtr cast, const FrameHeader& own, Links::Send send,
               Links::Send forward)
    : rules_(rules),
      cast_(std::move(cast)),
      role_(cast_->role_of(rules.self)),
      stand_ins_(cast_->stand_ins_of(rules.self)),
      last_state_(cast_->script().last_state),
      forward_(std::move(forward)),
      links_(own, std::move(send)),
      check_(rules, *cast_),
      rows_(rules.recording.get()) {
  links_.limit_logs(0);  // No epoch adopts a replay that is under way.
  for (const Testimony& testimony : role_.testimonies)
    last_witnessed_state_ = std::max({last_witnessed_state_, testimony.near_through, testimony.far_through});
}

Plan Replay::plan() const {
  if (is_stand_in()) return {.load_reports = {last_state_ - 1}};
  Plan plan;
  for (const Testimony& testimony : role_.testimonies) {
    if (testimony.near_through > last_state_)
      plan.key_frames.emplace_back(testimony.near_through + 1, testimony.node);
  }
  return plan;
}

void Replay::deal(ByteView frame) {
  const FrameHeader header = peek_frame(frame);
  if (is_stand_in() || !has_sections(header.round) || !cast_->is_survivor(header.sender) ||
      !cast_->is_dealt(header.step))
    return;
  std::unique_lock finding(mutex_);
  Forwarder& forwarder = forwarders_.try_emplace(header.from_stepper, *this, header).first->second;
  finding.unlock();
  const std::scoped_lock lock(forwarder.mutex);
  for (size_t place = 0; Bytes & part : forwarder.dealer.deal(frame)) {
    const StepperId stand_in = cast_->stepper_of(stand_ins_[place++]);
    forwarder.links.send_to_stepper(stand_in, header.round, header.step, std::move(part));
  }
}

const Testimony* Replay::testimony_of(NodeIndex survivor) const {
  const auto found = std::ranges::find(role_.testimonies, survivor, &Testimony::node);
  return found != role_.testimonies.end() ? &*found : nullptr;
}

bool Replay::was_had(const OutgoingFrame& outgoing) const {
  if (cast_->covers(outgoing.state)) return cast_->is_survivor(outgoing.to);
  const Testimony* testimony = testimony_of(outgoing.to);
  const bool is_far = outgoing.round == Round::far || outgoing.round == Round::far_end;
  return testimony != nullptr &&
         outgoing.state <= (is_far ? testimony->far_through : testimony->near_through);
}

bool Replay::takes(OutgoingFrame& outgoing) {
  const bool is_between_heirs = !is_stand_in() && !cast_->is_stand_in(outgoing.to);
  outgoing.sent_bytes = outgoing.frame.size();
  if (was_had(outgoing)) {
    const uint64_t hash = witness_of(outgoing.frame, rules_.formats.size());
    const std::scoped_lock lock(mutex_);
    witnesses_[outgoing.to] += hash;
    return true;
  }
  if (!cast_->covers(outgoing.state) || is_between_heirs) return false;
  if (cast_->is_dealt(outgoing.state))  // Or else each has loaded its rim.
    links_.send_to_stepper(cast_->stepper_of(outgoing.to), outgoing.round, outgoing.state,
                           std::move(outgoing.frame));
  return true;
}

void Replay::send_account(Schedule::Reached reached) {
  const uint64_t state = reached.report.step;
  rows_.merge(std::move(reached.report.recorded));
  const bool ends_segment = state == cast_->script().saved_state || reached.captured || state == last_state_;
  Account account{std::move(reached.report), check_.take(state).front(), rows_.take_chunks(ends_segment),
                  std::move(captured_[state])};
  captured_.erase(state);
  for (const BlockLoad& block : reached.loads.value_or(std::vector<BlockLoad>()))
    account.blocks.push_back({block.box, static_cast<double>(block.agents)});
  if (state == last_state_) {
    const std::scoped_lock lock(mutex_);
    account.witnesses = witnesses_;
  }
  links_.send_to_stepper(role_.heir, Round::account, state, account.write());
}

void Replay::add_account(ByteView frame) {
  const FrameHeader header = peek_frame(frame);
  accounts_[{header.step, header.sender}] = Account::read(rules_.model->world, frame);
}

std::vector<NodeIndex> Replay::waiting_for() const {
  if (own_states_.empty() || !cast_->covers(own_states_.front().report.step)) return {};
  std::vector<NodeIndex> nodes = stand_ins_;
  std::erase_if(nodes, [&](NodeIndex node) {
    return accounts_.contains({own_states_.front().report.step, node});
  });
  return nodes;
}

std::optional<Replay::Whole> Replay::take_whole() {
  if (own_states_.empty() || !waiting_for().empty()) return std::nullopt;
  Whole whole{std::move(own_states_.front())};
  own_states_.pop_front();
  const uint64_t state = whole.reached.report.step;
  if (!cast_->covers(state)) return whole;
  for (size_t place = 0; const uint64_t due : check_.take(state)) {
    Account account = std::move(accounts_.extract({state, stand_ins_[place++]}).mapped());
    if (account.deal_hash != due)
      throw Corrupt(
          fmt::format("in step {} a stand-in did not get what the logged frames had for it", state));
    account.add_to(whole.reached.report);
    std::ranges::move(account.captured, std::back_inserter(whole.captured));
    std::ranges::copy(account.blocks, std::back_inserter(whole.blocks));
    const std::scoped_lock lock(mutex_);
    for (const auto& [node, hash] : account.witnesses) witnesses_[node] += hash;
  }
  return whole;
}

void Replay::confirm() {
  const std::scoped_lock lock(mutex_);
  for (const Testimony& testimony : role_.testimonies) witnesses_[testimony.node] -= testimony.hash;
  for (const auto& [node, difference] : witnesses_) {
    if (difference != 0) {
      throw OtherBits(
          fmt::format("up to step {} the replay sent node {} other agents or messages than the lost node had",
                      last_witnessed_state_, node));
    }
  }
}

}  // namespace halo
