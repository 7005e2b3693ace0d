// The part of Epoch that knows its nodes, and changes them.
#include "cluster/coordinator/epochs/epoch.hpp"

namespace halo {

std::vector<std::string> Epoch::node_names() const {
  std::vector<std::string> names;
  for (const NodeIndex node : membership_->nodes()) names.push_back(membership_->holder_of(node).name);
  return names;
}

void Epoch::note_speeds(SpeedMemory& memory) const {
  memory.note(node_names(), steering_.balancer().speeds());
}

bool Epoch::sends_to(const Address& node) const {
  const auto is_child_in = [&](const Membership& tree) {
    return std::ranges::any_of(tree.children_of(std::nullopt),
                               [&](NodeIndex child) { return tree.holder_of(child).address == node; });
  };
  return is_child_in(*membership_) || (earlier_ && is_child_in(*earlier_));
}

/// A run that chooses its own interval saves more often once nodes fail, and so needs no waypoint.
void Epoch::expect_newcomers(bool any) {
  if (!any) waypoint_from_.reset();
  if (any && !waypoint_from_) waypoint_from_ = names_interval_ ? planned_step_ + 1 : 0;
  steering_.hold(any && !needs_waypoint());
}

bool Epoch::can_change_nodes() const {
  return reached_step_ && !earlier_ && !trouble_ && !mistake_ && !halting_ && planned_step_ < final_step_;
}

/// A newcomer is told only one layout, so no cut may be on its way.
bool Epoch::can_add_nodes() const {
  return can_change_nodes() && waypoint_from_ && !needs_waypoint() && steering_.last_step() <= planned_step_;
}

void Epoch::vacate(const std::set<std::string>& names) {
  std::set<NodeIndex> nodes;
  for (const NodeIndex node : membership_->nodes()) {
    if (names.contains(membership_->holder_of(node).name)) nodes.insert(node);
  }
  steering_.vacate(std::move(nodes));
}

bool Epoch::vacates(const std::string& name) const {
  const std::optional<NodeIndex> node = membership_->find(name);
  return node && steering_.leaving().contains(*node);
}

/// None if the other nodes are too few for the copies, as they may be on one machine.
std::vector<uint32_t> Epoch::places_without_copies() const {
  std::vector<uint32_t> places;
  for (const NodeIndex node : steering_.leaving()) places.push_back(membership_->place_of(node));
  if (membership_->size() - places.size() < membership_->copies()) places.clear();
  return places;
}

/// A removed node gets no more plans. So it must have no save that may need hurrying, or the global values.
std::vector<std::string> Epoch::vacated_nodes() const {
  if (steering_.leaving().empty() || !can_change_nodes() || reached_step_ < steering_.last_step() ||
      (save_ && save_->step < steering_.last_step()))
    return {};
  const std::vector<Box> regions = steering_.last_layout().regions();
  std::vector<std::string> names;
  for (const NodeIndex node : steering_.leaving()) {
    if (regions[node].empty() && !(save_ && save_->globals_node == node))
      names.push_back(membership_->holder_of(node).name);
  }
  return names;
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
  earlier_ = membership_;
  membership_ = std::make_shared<const Membership>(
      earlier_->followed_by(planned_step_ + 1, nodes, team.holders, team.redundancy.copies));
  holders_ = membership_->holders();
  merger_.change_sources(membership_->first_step(), membership_->children_of(std::nullopt));
  save_cost_.set_nodes(team.capacities, membership_->copies(), membership_->is_on_one_machine());
  memory_budget_ = memory_of(team.capacities);
  steering_.change_nodes(membership_, std::move(team.capacities), std::move(team.speeds));

  wire::Plan plan = plan_of_no_steps();
  *plan.mutable_next_membership() = membership_->encode();
  steering_.add_to(plan, planned_step_, final_step_, lead_.step_seconds());
  if (nodes > earlier_->size()) {
    wire::Begin& begin = *plan.mutable_begin() = begin_;
    begin.set_step(planned_step_);
    begin.set_layout(string_of(steering_.last_layout().serialise()));
    expect_newcomers(false);
  }
  send_down(std::move(plan), *earlier_, membership_.get());
}

/// A save that was planned before the change may be reported through those nodes, and have copies on them.
std::vector<std::string> Epoch::take_departed() {
  if (!earlier_ || reached_step_ < membership_->first_step() || (save_ && save_->membership != membership_))
    return {};
  std::vector<std::string> names;
  wire::Plan plan = plan_of_no_steps();
  for (const NodeIndex node : earlier_->nodes()) {
    if (membership_->has(node)) continue;
    names.push_back(earlier_->holder_of(node).name);
    plan.add_departed(earlier_->holder_of(node).address);
  }
  earlier_.reset();
  if (!names.empty()) send_down(std::move(plan), *membership_);
  return names;
}

}  // namespace halo
