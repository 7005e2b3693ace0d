// The part of Epoch that knows its nodes, and changes them.
#include "cluster/coordinator/epochs/epoch.hpp"

namespace halo {

std::vector<std::string> Epoch::node_names() const {
  std::vector<std::string> names;
  for (const NodeIndex node : topology_->nodes()) names.push_back(topology_->replica_of(node).name);
  return names;
}

void Epoch::note_speeds(SpeedMemory& memory) const {
  memory.note(node_names(), balance_control_.balancer().speeds());
}

bool Epoch::sends_to(const Address& node) const {
  const auto is_child_in = [&](const Topology& tree) {
    return std::ranges::any_of(tree.children_of(std::nullopt),
                               [&](NodeIndex child) { return tree.replica_of(child).address == node; });
  };
  return is_child_in(*topology_) || (earlier_ && is_child_in(*earlier_));
}

/// A newcomer that fails must not cost the steps before it came, so those are stored first.
void Epoch::expect_newcomers(bool any) {
  if (!any) unannounced_checkpoint_from_.reset();
  if (any && !unannounced_checkpoint_from_) unannounced_checkpoint_from_ = planned_step_ + 1;
  balance_control_.hold(any && !needs_unannounced_checkpoint());
}

bool Epoch::can_change_nodes() const {
  return reached_step_ && !earlier_ && !fault_ && !mistake_ && !halting_ && planned_step_ < final_step_;
}

/// A newcomer is told only one layout, so no cut may be on its way.
bool Epoch::can_add_nodes() const {
  return can_change_nodes() && unannounced_checkpoint_from_ && !needs_unannounced_checkpoint() &&
         balance_control_.last_step() <= planned_step_;
}

void Epoch::vacate(const std::set<std::string>& names, bool hurried) {
  balance_control_.hurry(hurried);
  std::set<NodeIndex> nodes;
  for (const NodeIndex node : topology_->nodes()) {
    if (names.contains(topology_->replica_of(node).name)) nodes.insert(node);
  }
  if (nodes != balance_control_.leaving()) vacated_.clear();
  balance_control_.vacate(std::move(nodes));
}

bool Epoch::vacates(const std::string& name) const {
  const std::optional<NodeIndex> node = topology_->find(name);
  return node && balance_control_.leaving().contains(*node);
}

/// None if the other nodes are too few for the copies, as they may be on one machine.
std::vector<uint32_t> Epoch::places_without_copies() const {
  std::vector<uint32_t> places;
  for (const NodeIndex node : balance_control_.leaving()) places.push_back(topology_->place_of(node));
  if (topology_->size() - places.size() < topology_->copies()) places.clear();
  return places;
}

uint64_t Epoch::disk_room_bytes() const {
  uint64_t room = 0;
  for (const Replica& replica : *replicas_) {
    if (!replica.leaving)
      room += replica.free_bytes - std::min(replica.free_bytes, CheckpointSettings().reserve_bytes);
  }
  return room;
}

void Epoch::look_at_disks(const Membership& membership) {
  auto replicas = std::make_shared<Replicas>(*replicas_);
  for (Replica& replica : *replicas) {
    const Member* member = membership.find(replica.name);
    const Site* site = member ? membership.site(member->site) : nullptr;
    replica.last_resort = site && site->last_resort;
    replica.free_bytes = site && !site->is_over_quota ? site->free_bytes : 0;
  }
  replicas_ = replicas;

  // With more room the save before the last is kept, and it matters more that the two share no pair.
  places_.clear();
  if (!follows_failed_save_ || has_ample_room()) return;
  // The forecast may be far off, so the disks are loaded in proportion to their room.
  const double bytes =
      static_cast<double>(std::min(disk_room_bytes(), 2 * save_bytes())) / topology_->copies();
  std::vector<uint64_t> part_bytes;
  for (const std::string& name : node_names()) {
    const Member* member = membership.find(name);
    const auto reported = static_cast<double>(member ? member->status().memory_bytes() : 0);
    part_bytes.push_back(
        whole_bytes(bytes * (reported > 0 ? reported / memory_bytes_ : 1.0 / topology_->size())));
  }
  places_ = place_by_room(part_bytes, *with_draining_nodes(replicas_, places_without_copies()),
                          {topology_->copies(), shares_machines_});
}

/// A removed node gets no more plans. So it must have no save that may need hurrying, or the global values.
std::vector<std::string> Epoch::vacated_nodes() const {
  if (balance_control_.leaving().empty() || !can_change_nodes() ||
      reached_step_ < balance_control_.last_step() || (save_ && save_->step < balance_control_.last_step()))
    return {};
  const std::vector<Box> regions = balance_control_.last_layout().regions();
  std::vector<std::string> names;
  for (const NodeIndex node : balance_control_.leaving()) {
    if (regions[node].empty() && !(save_ && save_->globals_node == node))
      names.push_back(topology_->replica_of(node).name);
  }
  return names;
}

bool Epoch::has_rows_of(const std::vector<std::string>& vacated) {
  if (begin_.has_records_from() && std::exchange(vacated_, vacated) != vacated)
    vacated_step_ = *reached_step_;
  return stored_step_ >= vacated_step_;
}

wire::Plan Epoch::plan_of_no_steps() const {
  wire::Plan plan;
  plan.set_epoch(number_);
  plan.set_through_step(planned_step_);
  plan.set_hurry_step(hurry_step_);
  return plan;
}

void Epoch::change_nodes(Team team) {
  const auto nodes = static_cast<uint32_t>(team.capacities.size());
  earlier_ = topology_;
  topology_ = std::make_shared<const Topology>(
      earlier_->followed_by(planned_step_ + 1, nodes, team.replicas, team.redundancy.copies));
  replicas_ = topology_->replicas();
  places_.clear();
  vacated_.clear();
  if (nodes < earlier_->size()) held_from_.reset();
  merger_.change_sources(topology_->first_step(), topology_->children_of(std::nullopt));
  save_cost_.set_nodes(team.capacities, topology_->copies(), topology_->is_on_one_machine());
  memory_budget_ = memory_of(team.capacities);
  balance_control_.change_nodes(topology_, std::move(team.capacities), std::move(team.speeds));

  wire::Plan plan = plan_of_no_steps();
  *plan.mutable_next_topology() = topology_->encode();
  balance_control_.add_to(plan, planned_step_, final_step_, run_ahead_window_.step_seconds());
  if (nodes > earlier_->size()) {
    wire::Begin& begin = *plan.mutable_begin() = begin_;
    begin.set_step(planned_step_);
    begin.set_layout(string_of(balance_control_.last_layout().serialise()));
    expect_newcomers(false);
  }
  send_down(std::move(plan), *earlier_, topology_.get());
}

/// A save that was planned before the change may be reported through those nodes, and have copies on them.
std::vector<std::string> Epoch::take_departed() {
  if (!earlier_ || reached_step_ < topology_->first_step() || (save_ && save_->topology != topology_))
    return {};
  std::vector<std::string> names;
  wire::Plan plan = plan_of_no_steps();
  for (const NodeIndex node : earlier_->nodes()) {
    if (topology_->has(node)) continue;
    names.push_back(earlier_->replica_of(node).name);
    plan.add_departed(earlier_->replica_of(node).address);
  }
  earlier_.reset();
  if (!names.empty()) send_down(std::move(plan), *topology_);
  return names;
}

}  // namespace halo
