#include "cluster/coordinator/epochs/roster.hpp"

#include "balance/proposals.hpp"

namespace halo {

Roster::Roster(TopologyPtr topology, const std::vector<Capacity>& capacities)
    : topology_(std::move(topology)), memory_budget_(memory_of(capacities)) {}

const Topology& Roster::topology_at(uint64_t step) const {
  return step < topology_->first_step() ? *earlier_ : *topology_;
}

std::vector<std::string> Roster::names() const {
  std::vector<std::string> names;
  for (const NodeIndex node : topology_->nodes()) names.push_back(topology_->replica_of(node).name);
  return names;
}

bool Roster::sends_to(const Address& node) const {
  const auto is_child_in = [&](const Topology& tree) {
    return std::ranges::any_of(tree.children_of(std::nullopt),
                               [&](NodeIndex child) { return tree.replica_of(child).address == node; });
  };
  // The plan by which an heir takes over goes straight to it.
  const auto is_named_heir = [&](const HandOver& one) {
    return one.stage == HandOver::Stage::taking_over && one.address == node;
  };
  return std::ranges::any_of(hand_overs_.all(), is_named_heir) || is_child_in(*topology_) ||
         (earlier_ && is_child_in(*earlier_));
}

bool Roster::set_leaving(const std::set<std::string>& names, const std::set<std::string>& with_space) {
  std::set<NodeIndex> nodes;
  const std::set<NodeIndex> before = std::exchange(going_, {});
  for (const NodeIndex node : topology_->nodes()) {
    const std::string& name = topology_->replica_of(node).name;
    if (names.contains(name)) nodes.insert(node);
    if (names.contains(name) || with_space.contains(name)) going_.insert(node);
  }
  // A node that had no space may get some while it is not leaving, and record again.
  if (nodes != leaving_) vacated_.clear();
  leaving_ = std::move(nodes);
  return !std::ranges::includes(before, going_);
}

bool Roster::is_leaving(const std::string& name) const {
  const std::optional<NodeIndex> node = topology_->find(name);
  return node && leaving_.contains(*node);
}

NodeIndex Roster::first_staying() const {
  // The heir that was chosen last is the likeliest to take over last.
  const auto rank_of = [this](NodeIndex node) {
    const auto is_for_it = [&](const HandOver& one) {
      return one.heir.node == node && one.stage != HandOver::Stage::taking_over;
    };
    const std::vector<HandOver>& all = hand_overs_.all();
    return std::pair(going_.contains(node), all.end() - std::ranges::find_if(all, is_for_it));
  };
  return std::ranges::min(topology_->nodes(), {}, rank_of);
}

std::vector<uint32_t> Roster::places_without_copies() const {
  std::vector<uint32_t> places;
  for (const NodeIndex node : going_) places.push_back(topology_->place_of(node));
  if (topology_->size() - places.size() < topology_->copies()) places.clear();
  return places;
}

void Roster::note_vacated(const std::vector<std::string>& names, uint64_t step) {
  if (std::exchange(vacated_, names) != names) vacated_step_ = step;
}

void Roster::change(uint64_t first_step, const Team& team) {
  const auto nodes = static_cast<uint32_t>(team.capacities.size());
  earlier_ = topology_;
  topology_ = std::make_shared<const Topology>(
      earlier_->followed_by(first_step, nodes, team.replicas, team.redundancy.copies,
                            hand_overs_.take_over(std::span(*team.replicas).first(nodes))));
  memory_budget_ = memory_of(team.capacities);
  for (const NodeIndex node : earlier_->nodes_not_in(*topology_)) leaving_.erase(node), going_.erase(node);
  vacated_.clear();
}

Replicas Roster::finish_change() {
  Replicas departed;
  for (const NodeIndex node : earlier_->nodes_not_in(*topology_))
    departed.push_back(earlier_->replica_of(node));
  hand_overs_.finish();
  earlier_.reset();
  return departed;
}

}  // namespace halo
