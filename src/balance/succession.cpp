#include "balance/succession.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "balance/first_layout.hpp"

namespace halo {
namespace {

constexpr size_t usual_heirs = 16;
constexpr double comfortable_fill = 0.8;  // of a node's memory

double volume_of(const Box& box) { return box.size().x * box.size().y * box.size().z; }

/// Serves one heir after another from one leaf after another, so that each heir adds at most one cut.
void deal(BoxTree& tree, std::span<const BoxTree::Index> leaves, std::span<const Share> heirs) {
  double volume = 0;
  for (const BoxTree::Index leaf : leaves) volume += volume_of(tree[leaf].box);
  const double weight_per_volume = weight_of(heirs) / volume;
  size_t heir = 0;
  double owed = heirs.front().weight;
  for (const BoxTree::Index leaf : leaves) {
    const Box box = tree[leaf].box;
    double left = weight_per_volume * volume_of(box);
    std::vector<Share> shares;
    for (; heir + 1 < heirs.size() && owed < left; owed = heirs[++heir].weight) {
      if (owed > 0) shares.push_back({heirs[heir].node, owed});
      left -= owed;
    }
    shares.push_back({heirs[heir].node, left});
    owed -= left;
    share_out(tree, leaf, box, shares);
  }
}

class Estate {
 public:
  Estate(const Domain& domain, const Layout& old, std::span<const uint64_t> old_bytes,
         std::span<const Successor> successors)
      : domain_(domain), old_(old), successors_(successors), heirs_(old.nodes), held_(successors.size()) {
    // One byte more, so that empty regions are shared out like any other.
    for (const uint64_t bytes : old_bytes) bytes_.push_back(static_cast<double>(bytes) + 1);
    for (NodeIndex node = 0; node < successors.size(); ++node) {
      if (successors[node].was) {
        bequeath(*successors[node].was, node);
      } else {
        newcomers_.push_back(node);
      }
    }
    for (NodeIndex region = 0; region < old.nodes; ++region) {
      if (heirs_[region].empty()) orphans_.push_back(region);
    }
    std::ranges::stable_sort(orphans_, [&](NodeIndex a, NodeIndex b) { return bytes_[a] > bytes_[b]; });
  }

  Succession settle() {
    const size_t pairs = std::min(newcomers_.size(), orphans_.size());
    for (size_t at = 0; at < pairs; ++at) bequeath(orphans_[at], newcomers_[at]);
    for (const NodeIndex node : std::span(newcomers_).subspan(pairs)) join_fullest(node);
    orphans_.erase(orphans_.begin(), orphans_.begin() + static_cast<ptrdiff_t>(pairs));
    for (const NodeIndex region : orphans_) cut_up(region);
    for (NodeIndex region = 0; region < old_.nodes; ++region) {
      const auto overfull = [&](const Share& heir) { return held_[heir.node] > memory(heir.node); };
      if (std::ranges::any_of(heirs_[region], overfull)) cut_up(region);
    }
    return {layout(), bytes_needed()};
  }

 private:
  double power(NodeIndex node) const { return successors_[node].capacity.power(); }
  double memory(NodeIndex node) const { return static_cast<double>(successors_[node].capacity.memory_bytes); }

  void bequeath(NodeIndex region, NodeIndex node) {
    HALO_CHECK(region < heirs_.size() && heirs_[region].empty());
    give(region, {{node, bytes_[region]}});
  }

  /// The weights are bytes.
  void give(NodeIndex region, std::vector<Share> heirs) {
    for (const Share& heir : heirs_[region]) held_[heir.node] -= heir.weight;
    for (const Share& heir : heirs) held_[heir.node] += heir.weight;
    heirs_[region] = std::move(heirs);
  }

  void join_fullest(NodeIndex node) {
    const auto fill = [&](const std::vector<Share>& heirs) { return heirs[0].weight / power(heirs[0].node); };
    const auto region = static_cast<NodeIndex>(std::ranges::max_element(heirs_, {}, fill) - heirs_.begin());
    std::vector<Share> heirs = heirs_[region];
    heirs.push_back({node});
    double all_power = 0;
    for (const Share& heir : heirs) all_power += power(heir.node);
    for (Share& heir : heirs) heir.weight = bytes_[region] * power(heir.node) / all_power;
    give(region, std::move(heirs));
  }

  /// All successors: those that touch the region first, and then the least loaded.
  std::vector<NodeIndex> candidates(NodeIndex region) const {
    std::vector<bool> near(successors_.size());
    for (const NodeIndex other : old_.owners_near(domain_, old_.region(region), 0)) {
      for (const Share& heir : heirs_[other]) near[heir.node] = true;
    }
    std::vector<NodeIndex> nodes(successors_.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::stable_sort(
        nodes, {}, [&](NodeIndex node) { return (near[node] ? 1 : 1.1) * held_[node] / power(node); });
    return nodes;
  }

  /// What each node can take until it holds `level` bytes for each unit of power, or `fill` of its memory.
  std::vector<Share> room(std::span<const NodeIndex> nodes, double level, double fill) const {
    std::vector<Share> shares;
    for (const NodeIndex node : nodes) {
      const double bytes = std::min(level * power(node), fill * memory(node)) - held_[node];
      if (bytes > 0) shares.push_back({node, bytes});
    }
    return shares;
  }

  /// Fills the nodes to one level. Returns nothing if they cannot hold `bytes`.
  std::vector<Share> pour(double bytes, std::span<const NodeIndex> nodes, double fill) const {
    double low = 0, high = 0;
    for (const NodeIndex node : nodes) high = std::max(high, 2 * (held_[node] + bytes) / power(node));
    if (weight_of(room(nodes, high, fill)) < bytes) return {};
    for (int halvings = 0; halvings < 60; ++halvings) {
      const double level = 0.5 * (low + high);
      (weight_of(room(nodes, level, fill)) < bytes ? low : high) = level;
    }
    return room(nodes, high, fill);
  }

  void cut_up(NodeIndex region) {
    const std::vector<NodeIndex> nodes = candidates(region);
    // When many have gone, each survivor takes from many regions, so each region needs fewer heirs.
    const size_t wanted = std::clamp<size_t>(nodes.size() * 4 / (orphans_.size() + 1), 2, usual_heirs);
    give(region, {});
    const auto some = std::span(nodes).first(std::min(wanted, nodes.size()));
    std::vector<Share> heirs = pour(bytes_[region], some, comfortable_fill);
    for (const double fill : {comfortable_fill, 0.999, double{INFINITY}}) {
      if (heirs.empty()) heirs = pour(bytes_[region], nodes, fill);
    }
    give(region, std::move(heirs));
  }

  Layout layout() const {
    std::vector<std::vector<BoxTree::Index>> leaves(old_.nodes);
    for (BoxTree::Index index = 0; index < old_.tree.branches().size(); ++index) {
      if (old_.tree[index].leaf()) leaves[old_.tree[index].value].push_back(index);
    }
    Layout layout{old_.tree, static_cast<uint32_t>(successors_.size())};
    for (NodeIndex region = 0; region < old_.nodes; ++region)
      deal(layout.tree, leaves[region], heirs_[region]);
    return layout;
  }

  uint64_t bytes_needed() const {
    double all_memory = 0;
    bool fits = true;
    for (NodeIndex node = 0; node < held_.size(); ++node) {
      fits = fits && held_[node] <= memory(node);
      all_memory += memory(node);
    }
    if (fits) return 0;
    const double all_bytes = std::accumulate(bytes_.begin(), bytes_.end(), 0.0);
    return static_cast<uint64_t>(std::min(std::max(all_bytes, all_memory) / comfortable_fill, 0x1p63));
  }

  const Domain& domain_;
  const Layout& old_;
  std::span<const Successor> successors_;
  std::vector<double> bytes_;              // of each old region
  std::vector<std::vector<Share>> heirs_;  // of each old region
  std::vector<double> held_;               // bytes of each successor
  std::vector<NodeIndex> newcomers_, orphans_;
};

}  // namespace

Succession succeed(const Domain& domain, const Layout& old, std::span<const uint64_t> old_bytes,
                   std::span<const Successor> successors) {
  HALO_CHECK(old_bytes.size() == old.nodes && !successors.empty());
  return Estate(domain, old, old_bytes, successors).settle();
}

}  // namespace halo
