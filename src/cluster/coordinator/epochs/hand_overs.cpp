#include "cluster/coordinator/epochs/hand_overs.hpp"

namespace halo {

const HandOver* HandOvers::find(StepperId heir) const {
  const auto found = std::ranges::find_if(all_, [&](const HandOver& one) { return one.heir.id == heir; });
  return found != all_.end() ? &*found : nullptr;
}

std::set<SaveId> HandOvers::saves_in_use() const {
  std::set<SaveId> saves;
  for (const HandOver& one : all_) {
    if (one.stage != HandOver::Stage::awaits_plan && !one.reached_step)
      saves.insert({one.begin.run(), one.heir.saved_state, one.begin.epoch()});
  }
  return saves;
}

StepperId HandOvers::add(NodeIndex node, const Replica& heir) {
  all_.push_back({.heir = {node, next_id_}, .name = heir.name, .address = heir.address});
  return next_id_++;
}

void HandOvers::dismiss(StepperId heir) {
  const HandOver* one = find(heir);
  HALO_CHECK(one != nullptr && one->stage != HandOver::Stage::taking_over);
  has_news_ |= one->stage != HandOver::Stage::awaits_plan;
  if (one->stage >= HandOver::Stage::begun) dismissed_.push_back(one->address);
  all_.erase(all_.begin() + (one - all_.data()));
}

void HandOvers::use_save(wire::Plan& plan, wire::Begin begin, const Topology& topology,
                         const LayoutPath& layouts) {
  begin.set_step(plan.snapshots(0));
  begin.set_layout(string_of(layouts.settled().serialise()));
  wire::Begin::Inheritance& inheritance = *begin.mutable_inheritance();
  *inheritance.mutable_topology() = topology.encode();
  for (const LayoutChange& change : layouts.changes()) wire::encode(change, *inheritance.mutable_layouts());
  for (HandOver& one : all_) {
    if (one.stage != HandOver::Stage::awaits_plan) continue;
    inheritance.set_node(one.heir.node);
    inheritance.set_id(one.heir.id);
    one.begin = begin;
    one.heir.saved_state = begin.step();
    one.stage = HandOver::Stage::awaits_save;
    plan.add_key_frames(one.heir.node);
    has_news_ = true;
  }
}

void HandOvers::note_stored(const StoredState& state, Network& network) {
  const Manifest& save = state.manifest;
  for (HandOver& one : all_) {
    if (one.stage != HandOver::Stage::awaits_save || one.heir.saved_state != save.id.step) continue;
    if (!state.failure.empty()) {
      one.failure = fmt::format("step {} was not saved", save.id.step);
      continue;
    }
    one.stage = HandOver::Stage::begun;
    wire::Begin begin = one.begin;
    begin.set_source(string_of(save.serialise()));
    wire::send(network, one.address, std::move(begin));
    for (Bytes& plan : std::exchange(one.waiting_plans, {}))
      network.send(one.address, Lane::control, std::move(plan));
  }
}

void HandOvers::receive(const wire::Report& report, uint64_t step) {
  for (HandOver& one : all_) {
    if (one.heir.id != report.sender()) continue;
    if (one.stage == HandOver::Stage::begun) {
      one.stage = HandOver::Stage::catching_up;
      one.heir.is_listening = has_news_ = true;
    }
    if (!report.catch_up().has_step()) continue;
    one.reached_step = report.catch_up().step();
    one.lag_steps = step - std::min(step, *one.reached_step);
  }
}

void HandOvers::note_failure(const wire::HeirFailure& failure) {
  for (HandOver& one : all_) {
    if (one.heir.id == failure.heir() && one.failure.empty()) one.failure = failure.text();
  }
}

std::map<std::string, Heir> HandOvers::take_over(std::span<const Replica> nodes) {
  std::map<std::string, Heir> heirs;
  for (HandOver& one : all_) {
    if (std::ranges::count(nodes, one.name, &Replica::name) == 0) continue;
    HALO_CHECK(one.stage == HandOver::Stage::catching_up);
    one.stage = HandOver::Stage::taking_over;
    heirs[one.name] = one.heir;
  }
  return heirs;
}

void HandOvers::finish() {
  has_news_ |=
      std::erase_if(all_, [](const HandOver& one) { return one.stage == HandOver::Stage::taking_over; }) != 0;
}

void HandOvers::pass_on(wire::Plan& plan, Network& network) {
  // A newcomer may become the peer of a node that has an heir, and knows only the plans from its own on.
  if (std::exchange(has_news_, false) || (plan.has_next_topology() && !all_.empty())) {
    wire::Heirs& list = *plan.mutable_heirs();
    for (const HandOver& one : all_) {
      if (one.stage == HandOver::Stage::awaits_plan) continue;
      wire::Heirs::Heir& heir = *list.add_all();
      heir.set_node(one.heir.node);
      heir.set_id(one.heir.id);
      heir.set_address(one.address);
      heir.set_saved_step(one.heir.saved_state);
      heir.set_is_listening(one.heir.is_listening);
    }
  }
  for (const Address& address : std::exchange(dismissed_, {})) wire::send(network, address, plan);
  for (HandOver& one : all_) {
    if (one.stage == HandOver::Stage::awaits_plan) continue;
    if (!one.begin.has_plan()) {
      wire::Plan& first = *one.begin.mutable_plan();
      first.set_serial(plan.serial());
      first.set_through_step(plan.through_step());
      *first.mutable_heirs() = plan.heirs();
      for (const wire::Plan::Moment& moment : plan.moments()) {
        if (moment.step() >= one.heir.saved_state) *first.add_moments() = moment;
      }
    } else if (one.stage == HandOver::Stage::awaits_save) {
      one.waiting_plans.push_back(wire::seal(plan));
    } else if (one.stage != HandOver::Stage::taking_over || plan.has_next_topology()) {
      wire::send(network, one.address, plan);
    }
  }
}

}  // namespace halo
