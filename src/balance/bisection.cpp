// The two planners that give every node one box.
#include <algorithm>
#include <cmath>
#include <queue>

#include "balance/cuts.hpp"
#include "balance/planners.hpp"

namespace halo {
namespace {

/// A cut stays if neither side is then more than this above the mean. Upper cuts get a part of it.
constexpr double tolerance = 0.015;

struct Home {
  BoxTree::Index leaf = 0;
  double bytes = -1;  ///< negative if the node has no box
};

std::vector<Home> homes_of(const Layout& layout, const std::vector<Loads>& leaves) {
  std::vector<Home> homes(layout.nodes);
  for (BoxTree::Index leaf = 0; leaf < leaves.size(); ++leaf) {
    if (!layout.tree[leaf].leaf()) continue;
    Home& home = homes[layout.tree[leaf].value];
    if (const double bytes = total(leaves[leaf], &Load::bytes); bytes > home.bytes) home = {leaf, bytes};
  }
  return homes;
}

Claim claim_of(const Situation& situation, NodeIndex node, const Home& home) {
  return {node, situation.nodes[node].power(), situation.most_bytes(node),
          situation.layout.tree[home.leaf].box.centre()};
}

class Shifter {
 public:
  explicit Shifter(const Situation& situation)
      : situation_(situation),
        old_(situation.layout.tree),
        even_seconds_(situation.even_seconds()),
        claims_(old_.branches().size()),
        tree_(old_[BoxTree::root].box) {
    settle_nodes();
    for (size_t index = claims_.size(); index-- > 0;) {
      if (old_[index].leaf()) continue;
      for (const BoxTree::Index half : {old_[index].lower, old_[index].lower + 1}) {
        claims_[index].insert(claims_[index].end(), claims_[half].begin(), claims_[half].end());
      }
    }
  }

  Layout shifted() && {
    shift(BoxTree::root, BoxTree::root, situation_.loads);
    return {std::move(tree_), situation_.layout.nodes};
  }

 private:
  /// Puts each node in its home leaf, and those without one where there is most work for each.
  void settle_nodes() {
    const std::vector<Loads> leaves = loads_by_leaf(old_, situation_.loads);
    std::vector<Home> homes = homes_of(situation_.layout, leaves);
    std::priority_queue<std::pair<double, BoxTree::Index>> busiest;
    const auto settle = [&](NodeIndex node) {
      const BoxTree::Index leaf = homes[node].leaf;
      claims_[leaf].push_back(claim_of(situation_, node, homes[node]));
      busiest.emplace(total(leaves[leaf], &Load::work) / sum_of(claims_[leaf]).weight, leaf);
    };
    for (NodeIndex node = 0; node < homes.size(); ++node) {
      if (homes[node].bytes >= 0) settle(node);
    }
    for (NodeIndex node = 0; node < homes.size(); ++node) {
      if (homes[node].bytes >= 0) continue;
      homes[node].leaf = busiest.top().second;
      busiest.pop();
      settle(node);
    }
  }

  void shift(BoxTree::Index old_index, BoxTree::Index leaf, Loads loads) {
    const BoxTree::Branch& old = old_[old_index];
    if (old.leaf()) return bisect(tree_, leaf, std::move(loads), claims_[old_index]);
    if (claims_[old.lower].empty()) return shift(old.lower + 1, leaf, std::move(loads));
    if (claims_[old.lower + 1].empty()) return shift(old.lower, leaf, std::move(loads));

    tree_.set(leaf, claims_[old_index].front().node);
    Loads upper_loads;
    const BoxTree::Index lower =
        split(tree_, leaf, old.axis, new_cut(old, tree_[leaf].box, loads), loads, upper_loads);
    if (lower == 0) return;
    shift(old.lower, lower, std::move(loads));
    shift(old.lower + 1, lower + 1, std::move(upper_loads));
  }

  double new_cut(const BoxTree::Branch& old, const Box& box, const Loads& loads) const {
    const Claim lower = sum_of(claims_[old.lower]), upper = sum_of(claims_[old.lower + 1]);
    const Profile work(box, old.axis, loads, &Load::work);
    const double even = work.total() * lower.weight / (lower.weight + upper.weight);
    const double least = std::min(even, work.total() - most_work(claims_[old.lower + 1]));
    const double most = std::max(even, most_work(claims_[old.lower]));
    const double now = work.below(old.cut);
    const double for_time = now < least ? work.place_of(least) : now > most ? work.place_of(most) : old.cut;
    return fit_memory(for_time, Profile(box, old.axis, loads, &Load::bytes), lower, upper);
  }

  double most_work(std::span<const Claim> group) const {
    const double depth = 1 - std::log(group.size()) / std::log(situation_.nodes.size());
    return sum_of(group).weight * even_seconds_ * (1 + tolerance * depth);
  }

  const Situation& situation_;
  const BoxTree& old_;
  double even_seconds_;
  std::vector<std::vector<Claim>> claims_;  // of the nodes in each old branch
  BoxTree tree_;
};

}  // namespace

Layout shift_cuts(const Situation& situation) { return Shifter(situation).shifted(); }

Layout cut_afresh(const Situation& situation) {
  const BoxTree& old = situation.layout.tree;
  const std::vector<Home> homes = homes_of(situation.layout, loads_by_leaf(old, situation.loads));
  std::vector<Claim> claims;
  for (NodeIndex node = 0; node < homes.size(); ++node)
    claims.push_back(claim_of(situation, node, homes[node]));
  Layout layout{BoxTree(old[BoxTree::root].box), situation.layout.nodes};
  bisect(layout.tree, BoxTree::root, situation.loads, claims);
  return layout;
}

}  // namespace halo
