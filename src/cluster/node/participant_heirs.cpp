// A node's part in a hand-over (exchange/heirs.hpp): as the heir, as the node that it replaces, or as a peer.
#include "cluster/node/participant.hpp"

namespace halo {

/// Makes `layout_` that of the first state.
std::optional<Inheritance> Participant::inherit(const wire::Begin& begin) {
  if (!is_heir()) return std::nullopt;
  predecessor_ = topology_->replica_of(self_).name;
  Inheritance inheritance{id_, LayoutPath(0, layout_)};
  for (LayoutChange& change : parse_layout_changes(begin.inheritance().layouts()))
    inheritance.layouts.add(std::move(change));
  layout_ = inheritance.layouts.at(first_step_);
  return inheritance;
}

void Participant::adopt_heirs(const wire::Plan& message, Plan& plan) {
  plan.take_overs = std::exchange(take_overs_, {});
  // The coordinator may have named the heir before it heard that this node had abandoned it.
  for (const StepperId heir : stepper_->abandoned_heirs()) {
    if (!addresses_.contains(heir)) continue;
    is_adoptable_ = false;
    return lose_link_to(addresses_[heir]);
  }
  for (const uint64_t saved : plan.snapshots) {
    plan.key_frames.emplace_back(saved + 1, every_peer);
    for (const NodeIndex node : message.key_frames()) plan.key_frames.emplace_back(saved + 1, node);
  }
  if (!message.has_heirs()) return;
  std::map<StepperId, Address> dismissed = std::exchange(heirs_, {});
  plan.heirs.emplace();
  for (const wire::Heirs::Heir& heir : message.heirs().all()) {
    plan.heirs->push_back({heir.node(), heir.id(), heir.saved_step(), heir.is_listening()});
    heirs_[heir.id()] = heir.address();
    const bool is_new = dismissed.erase(heir.id()) == 0;
    if (is_new && !heir.is_listening() && heir.id() != id_) forget_earlier_life(heir.address());
    if (!addresses_.contains(heir.id())) frames_.set_address(heir.id(), heir.address(), /*is_awaited=*/false);
  }
  for (const auto& heir : dismissed) {
    if (addresses_.contains(heir.first)) continue;  // It has taken over.
    if (heir.first == id_) return give_up(wire::FaultReport::PASSING, "it was dismissed");
    // Under another id, it may have a lost node's place by now.
    const auto is_there = [&](StepperId stepper) { return addresses_.at(stepper) == heir.second; };
    if (std::ranges::any_of(steppers(), is_there)) continue;
    frames_.disconnect_if([&](const Address& peer) { return peer == heir.second; });
  }
}

/// The node still saves those steps, with the rows that it has recorded up to them. The heir keeps its rows
/// of the segment that follows, since the node will drop its own if it is replaced before the next save.
void Participant::replay(Plan& plan, uint64_t of_epoch) {
  plan.load_reports.clear();
  for (const uint64_t saved : std::exchange(plan.snapshots, {})) {
    if (recording_ && saved >= records_from_) make_recorder(saved + 1, of_epoch);
  }
}

/// The first report tells that the heir listens.
void Participant::tell_progress() {
  if (role_ != Role::heir || services_.loop.now() < next_progress_) return;
  next_progress_ = services_.loop.now() + report_period(topology_->size());
  wire::Report report;
  report.set_epoch(epoch());
  report.set_sender(id_);
  wire::Report::CatchUp& progress = *report.mutable_catch_up();
  if (reached_step_) progress.set_step(*reached_step_);
  wire::send(services_.network, coordinator_, std::move(report));
}

void Participant::handed_over() {
  if (is_unconfirmed_) return confirm_replay();
  if (!is_heir()) {
    // Not before the loop has sent the frames that are waiting for it, since the router is closed next.
    return services_.loop.post(lifetime_.guard([this] { role_ = Role::handed_over; }));
  }
  role_ = Role::node;
  services_.log("has taken over at step {}, with the same digest, which took {:.2f} s", *reached_step_ + 1,
                seconds_of(services_.loop.now() - *stepped_at_));
}

void Participant::report_dispute() {
  dispute_.set_run(run());
  dispute_.set_node(predecessor_);
}

void Participant::watch_heirs() {
  if (role_ == Role::handed_over && stepper_ && !saving_ && tree_peers().empty()) {
    frames_.close();
    recorder_.reset();
    stepper_.reset();
  }
  if (!stepper_) return;
  tell_progress();
  // What an heir does not read piles up in the sender's memory, as a log does.
  for (const auto& heir : heirs_) {
    const bool is_clogged =
        services_.network.queued_bytes(heir.second, Lane::halo) > stepper_->room_for_logs();
    if (is_clogged && !addresses_.contains(heir.first)) stepper_->abandon(heir.first);
  }
  if (!stepper_->abandoned_heirs().empty()) services_.loop.after({}, lifetime_.guard([this] { changed_(); }));
}

/// Returns whether the peer is an heir. Frames may have been lost, so it must not take over, or go on if it
/// has.
bool Participant::abandons_heir_at(const Address& peer) {
  for (const auto& [id, address] : heirs_) {
    if (address != peer || !stepper_) continue;
    addresses_.contains(id) ? lose_link_to(peer) : stepper_->abandon(id);
    services_.loop.after({}, lifetime_.guard([this] { changed_(); }));
    return true;
  }
  return false;
}

/// An heir's fault is not told as a node's, since its process may be a newcomer of this epoch by the time
/// that the coordinator hears it.
void Participant::describe_heirs(wire::Heartbeat& heartbeat) const {
  const auto add = [&](StepperId heir, const std::string& text) {
    wire::HeirFailure& failure = *heartbeat.add_heir_failures();
    failure.set_heir(heir);
    failure.set_text(text);
  };
  if (fault_ && is_heir()) add(id_, fault_->text());
  for (const StepperId heir : stepper_ ? stepper_->abandoned_heirs() : std::vector<StepperId>())
    add(heir,
        fmt::format("node {} has lost its link to it, or lacks the memory for its frames", services_.name));
}

}  // namespace halo
