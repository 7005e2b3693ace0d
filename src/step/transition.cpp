#include "step/transition.hpp"

#include <algorithm>

namespace halo {
namespace {

/// Of a block's part of the region. Fewer arrivals are cheaper to search for until the next regular renewal.
constexpr double least_gain_to_renew = 1.0 / 32;

/// For each node, the least box that holds its regions in both layouts. Nodes may join in the later one.
std::vector<Box> spans_of(const Layout& before, const Layout& after) {
  std::vector<Box> spans = after.regions();
  const std::vector<Box> earlier = before.regions();
  for (size_t node = 0; node < earlier.size(); ++node) spans[node] = hull(earlier[node], spans[node]);
  return spans;
}

}  // namespace

std::vector<Extent> extents_of(const StepRules& rules, const Box& region) {
  return region.empty() ? std::vector<Extent>() : rules.grids.extents_of(region);
}

std::vector<NodeIndex> nodes_within(const Domain& domain, std::vector<Box> before,
                                    const std::vector<Box>& after, NodeIndex self, double reach) {
  before.resize(after.size());
  // Not by the hull of a node's two regions: where new cuts send nodes far, that would make peers of nearly
  // all.
  const auto is_near = [&](const Box& region) {
    return !region.empty() && std::ranges::any_of(std::array{before[self], after[self]}, [&](const Box& own) {
      return !own.empty() && domain.near(region, own, reach);
    });
  };
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < after.size(); ++node) {
    if (node != self && (is_near(before[node]) || is_near(after[node]))) nodes.push_back(node);
  }
  return nodes;
}

Transition::Transition(const StepRules& rules, std::shared_ptr<const BlockSet> its_from,
                       std::shared_ptr<const BlockSet> its_to, std::shared_ptr<const Layout> its_before,
                       std::shared_ptr<const Layout> its_after, std::span<const NodeIndex> deaf)
    : from(std::move(its_from)),
      to(std::move(its_to)),
      before(std::move(its_before)),
      after(std::move(its_after)),
      region_before(before->region(rules.self)),
      region_after(after->region(rules.self)),
      extents_before(extents_of(rules, region_before)),
      extents_after(extents_of(rules, region_after)),
      sources(from->size()),
      targets(to->size()) {
  link_blocks(rules);
  link_peers(rules, deaf);
  find_depths();
}

void Transition::link_blocks(const StepRules& rules) {
  for (uint32_t index = 0; index < from->size(); ++index) {
    const Box& box = (*from)[index].block->box;
    Source& source = sources[index];
    successors.push_back(to->with_box(box));
    if (from == to) {
      source.feeds = (*from)[index].near;
    } else {
      to->for_each_near(box, rules.reach, [&](uint32_t target) { source.feeds.push_back(target); });
    }
    if (successors.back() != BlockSet::none) continue;
    for (const uint32_t target : source.feeds) {
      targets[target].loses_neighbour = true;
      if (!overlap(box, (*to)[target].block->box)) continue;
      source.heirs.push_back(target);
      targets[target].ancestors.push_back(index);
    }
  }
  for (uint32_t index = 0; index < to->size(); ++index) {
    const Box &box = (*to)[index].block->box, part = intersection(box, region_after);
    Target& target = targets[index];
    target.is_new = from->with_box(box) == BlockSet::none;
    target.is_renewed =
        target.is_new || volume(intersection(part, region_before)) < (1 - least_gain_to_renew) * volume(part);
  }
}

std::vector<NodeIndex> Transition::nodes_within(const Domain& domain, NodeIndex self, double reach,
                                                std::span<const NodeIndex> also) const {
  std::vector<NodeIndex> nodes;
  std::ranges::set_union(halo::nodes_within(domain, before->regions(), after->regions(), self, reach), also,
                         std::back_inserter(nodes));
  return nodes;
}

std::vector<NodeIndex> Transition::members() const {
  const std::vector<Box> spans = spans_of(*before, *after);
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < spans.size(); ++node) {
    if (!spans[node].empty()) nodes.push_back(node);
  }
  return nodes;
}

void Transition::link_peers(const StepRules& rules, std::span<const NodeIndex> deaf) {
  const std::vector<Box> earlier = before->regions(), later = after->regions();
  for (const NodeIndex node : nodes_within(rules.model->domain, rules.self, rules.reach, deaf)) {
    const Box was = node < earlier.size() ? earlier[node] : Box(), span = hull(was, later[node]);
    Peer peer{node, later[node], extents_of(rules, was), extents_of(rules, later[node])};
    from->for_each_near(span, rules.reach, [&](uint32_t index) {
      sources[index].peers.push_back(static_cast<uint32_t>(peers.size()));
    });
    peer.is_deaf = std::ranges::binary_search(deaf, node);
    peer.is_receiver.resize(to->size());
    to->for_each_near(span, rules.reach, [&](uint32_t index) {
      peer.receivers.push_back(index);
      peer.is_receiver[index] = true;
    });
    peers.push_back(std::move(peer));
  }
}

void Transition::find_depths() {
  std::vector<bool> reached(to->size());
  std::vector<uint32_t> queue;
  const auto reach = [&](uint32_t index, uint32_t depth) {
    if (reached[index]) return;
    reached[index] = true;
    targets[index].depth = depth;
    queue.push_back(index);
  };
  for (const Peer& peer : peers) {
    for (const uint32_t index : peer.receivers) reach(index, 0);
  }
  for (size_t next = 0; next < queue.size(); ++next) {
    const uint32_t index = queue[next];
    for (const uint32_t near : (*to)[index].near) reach(near, targets[index].depth + 1);
  }
}

const Transition::Peer* Transition::find_peer(NodeIndex node) const {
  const auto found = std::ranges::lower_bound(peers, node, {}, &Peer::node);
  return found != peers.end() && found->node == node ? &*found : nullptr;
}

}  // namespace halo
