#include "cluster/topology.hpp"

#include <numeric>

namespace halo {
namespace {

/// Bounds what a damaged message can make a node allocate.
constexpr uint32_t most_indices = first_heir_id;

Layout renumbered(Layout layout, uint32_t nodes, const auto& number_of) {
  for (BoxTree::Index index = 0; index < layout.tree.branches().size(); ++index)
    layout.tree.set(index, layout.tree[index].leaf() ? number_of(layout.tree[index].value) : 0);
  layout.nodes = nodes;
  return layout;
}

}  // namespace

Topology::Topology(uint64_t first_step, uint32_t nodes, ReplicasPtr replicas, uint32_t copies)
    : first_step_(first_step), indices_(nodes), copies_(copies), replicas_(std::move(replicas)) {
  if (nodes > replicas_->size()) throw Corrupt("an epoch does not list its nodes");
  nodes_.resize(nodes);
  std::iota(nodes_.begin(), nodes_.end(), 0);
  steppers_ = nodes_;
  index_places();
}

Topology::Topology(const wire::Topology& message)
    : version_(message.version()),
      first_step_(message.first_step()),
      nodes_(message.nodes().begin(), message.nodes().end()),
      steppers_(message.steppers().begin(), message.steppers().end()),
      indices_(message.indices()),
      copies_(message.copies()),
      replicas_(wire::decode(message.replicas())) {
  index_places();
  if (steppers_.empty()) steppers_ = nodes_;
  if (nodes_.empty() || steppers_.size() != nodes_.size() || nodes_.size() > replicas_->size() ||
      places_.size() != nodes_.size() || places_.rbegin()->first >= indices_ || indices_ > most_indices)
    throw Corrupt("a change of an epoch's nodes does not list them");
}

void Topology::index_places() {
  for (uint32_t place = 0; place < nodes_.size(); ++place) places_[nodes_[place]] = place;
}

Topology Topology::followed_by(uint64_t first_step, uint32_t nodes, ReplicasPtr replicas, uint32_t copies,
                               const std::map<std::string, Heir>& heirs) const {
  std::map<std::string_view, NodeIndex> known;
  for (const NodeIndex node : nodes_) known.emplace(replica_of(node).name, node);
  Topology next(first_step, nodes, std::move(replicas), copies);
  next.version_ = version_ + 1;
  next.indices_ = indices_;
  for (uint32_t place = 0; place < nodes; ++place) {
    const std::string& name = (*next.replicas_)[place].name;
    if (const auto heir = heirs.find(name); heir != heirs.end()) {
      next.nodes_[place] = heir->second.node;
      next.steppers_[place] = heir->second.id;
    } else if (const auto found = known.find(name); found != known.end()) {
      next.nodes_[place] = found->second;
      next.steppers_[place] = stepper_of(found->second);
    } else {
      next.nodes_[place] = next.steppers_[place] = next.indices_++;
    }
  }
  next.places_.clear();
  next.index_places();
  return next;
}

wire::Topology Topology::encode() const {
  wire::Topology message;
  message.set_version(version_);
  message.set_first_step(first_step_);
  message.mutable_nodes()->Add(nodes_.begin(), nodes_.end());
  if (steppers_ != nodes_) message.mutable_steppers()->Add(steppers_.begin(), steppers_.end());
  message.set_indices(indices_);
  message.set_copies(copies_);
  *message.mutable_replicas() = wire::encode(*replicas_);
  return message;
}

bool Topology::is_on_one_machine() const {
  const auto nodes = std::span(*replicas_).first(size());
  return std::ranges::count(nodes, nodes.front().machine, &Replica::machine) == std::ssize(nodes);
}

std::optional<NodeIndex> Topology::find(const std::string& name) const {
  const size_t place = std::ranges::find(*replicas_, name, &Replica::name) - replicas_->begin();
  return place < nodes_.size() ? std::optional(nodes_[place]) : std::nullopt;
}

std::optional<NodeIndex> Topology::parent_of(NodeIndex node) const {
  const std::optional<NodeIndex> place = halo::parent_of(place_of(node));
  return place ? std::optional(nodes_[*place]) : std::nullopt;
}

std::vector<NodeIndex> Topology::children_of(std::optional<NodeIndex> node) const {
  std::vector<NodeIndex> children = halo::children_of(node ? std::optional(place_of(*node)) : node, size());
  for (NodeIndex& child : children) child = nodes_[child];
  return children;
}

std::vector<StepperId> Topology::steppers_below(std::optional<NodeIndex> node) const {
  std::vector<StepperId> steppers;
  for (const NodeIndex child : children_of(node)) steppers.push_back(stepper_of(child));
  return steppers;
}

std::vector<NodeIndex> Topology::nodes_not_in(const Topology& other) const {
  std::vector<NodeIndex> nodes = nodes_;
  std::erase_if(nodes, [&](NodeIndex node) { return other.has(node, stepper_of(node)); });
  return nodes;
}

Layout Topology::by_place(Layout layout) const {
  return renumbered(std::move(layout), size(), [this](NodeIndex node) { return place_of(node); });
}

Layout Topology::by_index(Layout layout) const {
  return renumbered(std::move(layout), indices_, [this](uint32_t place) { return nodes_[place]; });
}

ReplicasPtr with_draining_nodes(ReplicasPtr replicas, const std::vector<uint32_t>& places) {
  if (places.empty()) return replicas;
  auto marked = std::make_shared<Replicas>(*replicas);
  for (const uint32_t place : places) {
    if (place >= marked->size()) throw Corrupt("a plan names a node that its epoch does not have");
    (*marked)[place].leaving = true;
  }
  return marked;
}

void pass_down(Network& network, const wire::Plan& plan, std::optional<NodeIndex> node, const Topology& tree,
               const Topology* next) {
  const auto send = [&](const Topology& among, const std::vector<NodeIndex>& children, const Bytes& message) {
    for (const NodeIndex child : children)
      network.send(among.replica_of(child).address, Lane::control, message);
  };
  if (const std::vector<NodeIndex> children = tree.children_of(node); !children.empty())
    send(tree, children, wire::seal(plan));
  if (next == nullptr || (node && !next->has(*node))) return;
  std::vector<NodeIndex> newcomers = next->children_of(node);
  std::erase_if(newcomers, [&](NodeIndex child) { return tree.has(child); });
  if (newcomers.empty()) return;
  wire::Begin begin = plan.begin();
  *begin.mutable_plan() = plan;
  begin.mutable_plan()->clear_begin();
  send(*next, newcomers, wire::seal(std::move(begin)));
}

}  // namespace halo
