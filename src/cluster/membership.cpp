#include "cluster/membership.hpp"

#include <numeric>

namespace halo {
namespace {

/// Bounds what a damaged message can make a node allocate.
constexpr uint32_t most_indices = 1 << 20;

Layout renumbered(Layout layout, uint32_t nodes, const auto& number_of) {
  for (BoxTree::Index index = 0; index < layout.tree.branches().size(); ++index)
    layout.tree.set(index, layout.tree[index].leaf() ? number_of(layout.tree[index].value) : 0);
  layout.nodes = nodes;
  return layout;
}

}  // namespace

Membership::Membership(uint64_t first_step, uint32_t nodes, HoldersPtr holders, uint32_t copies)
    : first_step_(first_step), indices_(nodes), copies_(copies), holders_(std::move(holders)) {
  if (nodes > holders_->size()) throw Corrupt("an epoch does not list its nodes");
  nodes_.resize(nodes);
  std::iota(nodes_.begin(), nodes_.end(), 0);
  index_places();
}

Membership::Membership(const wire::Membership& message)
    : version_(message.version()),
      first_step_(message.first_step()),
      nodes_(message.nodes().begin(), message.nodes().end()),
      indices_(message.indices()),
      copies_(message.copies()),
      holders_(wire::decode(message.holders())) {
  index_places();
  if (nodes_.empty() || nodes_.size() > holders_->size() || places_.size() != nodes_.size() ||
      places_.rbegin()->first >= indices_ || indices_ > most_indices)
    throw Corrupt("a change of an epoch's nodes does not list them");
}

void Membership::index_places() {
  for (uint32_t place = 0; place < nodes_.size(); ++place) places_[nodes_[place]] = place;
}

Membership Membership::followed_by(uint64_t first_step, uint32_t nodes, HoldersPtr holders,
                                   uint32_t copies) const {
  std::map<std::string_view, NodeIndex> known;
  for (const NodeIndex node : nodes_) known.emplace(holder_of(node).name, node);
  Membership next(first_step, nodes, std::move(holders), copies);
  next.version_ = version_ + 1;
  next.indices_ = indices_;
  for (uint32_t place = 0; place < nodes; ++place) {
    const auto found = known.find((*next.holders_)[place].name);
    next.nodes_[place] = found != known.end() ? found->second : next.indices_++;
  }
  next.places_.clear();
  next.index_places();
  return next;
}

wire::Membership Membership::encode() const {
  wire::Membership message;
  message.set_version(version_);
  message.set_first_step(first_step_);
  message.mutable_nodes()->Add(nodes_.begin(), nodes_.end());
  message.set_indices(indices_);
  message.set_copies(copies_);
  *message.mutable_holders() = wire::encode(*holders_);
  return message;
}

bool Membership::is_on_one_machine() const {
  const auto nodes = std::span(*holders_).first(size());
  return std::ranges::count(nodes, nodes.front().machine, &Holder::machine) == std::ssize(nodes);
}

std::optional<NodeIndex> Membership::find(const std::string& name) const {
  const size_t place = std::ranges::find(*holders_, name, &Holder::name) - holders_->begin();
  return place < nodes_.size() ? std::optional(nodes_[place]) : std::nullopt;
}

std::optional<NodeIndex> Membership::parent_of(NodeIndex node) const {
  const std::optional<NodeIndex> place = halo::parent_of(place_of(node));
  return place ? std::optional(nodes_[*place]) : std::nullopt;
}

std::vector<NodeIndex> Membership::children_of(std::optional<NodeIndex> node) const {
  std::vector<NodeIndex> children = halo::children_of(node ? std::optional(place_of(*node)) : node, size());
  for (NodeIndex& child : children) child = nodes_[child];
  return children;
}

Layout Membership::by_place(Layout layout) const {
  return renumbered(std::move(layout), size(), [this](NodeIndex node) { return place_of(node); });
}

Layout Membership::by_index(Layout layout) const {
  return renumbered(std::move(layout), indices_, [this](uint32_t place) { return nodes_[place]; });
}

HoldersPtr with_leavers(HoldersPtr holders, const std::vector<uint32_t>& places) {
  if (places.empty()) return holders;
  auto marked = std::make_shared<Holders>(*holders);
  for (const uint32_t place : places) {
    if (place >= marked->size()) throw Corrupt("a plan names a node that its epoch does not have");
    (*marked)[place].leaving = true;
  }
  return marked;
}

void pass_down(Network& network, const wire::Plan& plan, std::optional<NodeIndex> node,
               const Membership& tree, const Membership* next) {
  const auto send = [&](const Membership& among, const std::vector<NodeIndex>& children,
                        const Bytes& message) {
    for (const NodeIndex child : children)
      network.send(among.holder_of(child).address, Lane::control, message);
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
