#include "balance/loads.hpp"

#include <algorithm>
#include <array>

namespace halo {
namespace {

void for_each_leaf_in(const BoxTree& tree, const Box& box, const auto& visit,
                      BoxTree::Index from = BoxTree::root) {
  const std::array low{box.low.x, box.low.y, box.low.z}, high{box.high.x, box.high.y, box.high.z};
  const BoxTree::Branch* branch = &tree[from];
  while (!branch->leaf()) {
    const bool below = low[branch->axis]<branch->cut, above = high[branch->axis]> branch->cut;
    if (!below && !above) return;
    if (below && above) for_each_leaf_in(tree, box, visit, branch->lower);
    branch = &tree[branch->lower + (above ? 1 : 0)];
  }
  visit(*branch);
}

bool encloses(const Box& outer, const Box& inner) {
  return outer.low.x <= inner.low.x && inner.high.x <= outer.high.x && outer.low.y <= inner.low.y &&
         inner.high.y <= outer.high.y && outer.low.z <= inner.low.z && inner.high.z <= outer.high.z;
}

/// Cuts loads into the parts that a layout's nodes own. Loads come node by node, so each search starts where
/// the last one did.
class Divider {
 public:
  explicit Divider(const Layout& layout) : tree_(layout.tree) {}

  /// Calls visit(owner, part) for each part.
  void for_each_part(const Load& load, const auto& visit) {
    if (load.box.empty()) return;
    while (path_.size() > 1 && !encloses(tree_[path_.back()].box, load.box)) path_.pop_back();
    for (const BoxTree::Branch* branch = &tree_[path_.back()]; !branch->leaf();
         branch = &tree_[path_.back()]) {
      const bool above = load.box.high[branch->axis] > branch->cut;
      if (above && load.box.low[branch->axis] < branch->cut) break;
      path_.push_back(branch->lower + (above ? 1 : 0));
    }
    for_each_leaf_in(
        tree_, load.box, [&](const BoxTree::Branch& leaf) { visit(leaf.value, load.clipped(leaf.box)); },
        path_.back());
  }

 private:
  const BoxTree& tree_;
  std::vector<BoxTree::Index> path_{BoxTree::root};  ///< down to the smallest branch that held the last load
};

void add(Load& sum, const Load& part) {
  sum.work += part.work;
  sum.bytes += part.bytes;
  sum.agents += part.agents;
}

}  // namespace

Load Load::clipped(const Box& within) const {
  const Box part{{std::max(box.low.x, within.low.x), std::max(box.low.y, within.low.y),
                  std::max(box.low.z, within.low.z)},
                 {std::min(box.high.x, within.high.x), std::min(box.high.y, within.high.y),
                  std::min(box.high.z, within.high.z)}};
  if (part.empty()) return {};
  if (encloses(within, box)) return *this;
  const Vec3 kept = part.size(), whole = box.size();
  const double share = kept.x / whole.x * (kept.y / whole.y) * (kept.z / whole.z);
  return {part, share * work, share * bytes, share * agents};
}

double total(const Loads& loads, double Load::*amount) {
  double sum = 0;
  for (const Load& load : loads) sum += load.*amount;
  return sum;
}

std::vector<Load> loads_by_node(const Layout& layout, const Loads& loads) {
  std::vector<Load> nodes;
  for (const Box& region : layout.regions()) nodes.push_back({region});
  Divider divider(layout);
  for (const Load& load : loads) {
    divider.for_each_part(load, [&](NodeIndex node, const Load& part) { add(nodes[node], part); });
  }
  return nodes;
}

Load total(const Loads& loads, const Box& box) {
  Load sum{box};
  for (const Load& load : loads) add(sum, load.clipped(box));
  return sum;
}

std::vector<Loads> parts_by_node(const Layout& layout, const Loads& loads) {
  std::vector<Loads> parts(layout.nodes);
  Divider divider(layout);
  for (const Load& load : loads) {
    divider.for_each_part(load, [&](NodeIndex node, const Load& part) {
      if (!part.box.empty()) parts[node].push_back(part);
    });
  }
  return parts;
}

Loads loads_in(const Layout& layout, const Loads& places, const Loads& loads) {
  const std::vector<Loads> parts = parts_by_node(layout, loads);
  Loads found;
  found.reserve(places.size());
  Divider divider(layout);
  for (const Load& place : places) {
    Load& sum = found.emplace_back(Load{place.box});
    divider.for_each_part(place,
                          [&](NodeIndex node, const Load& part) { add(sum, total(parts[node], part.box)); });
  }
  return found;
}

std::vector<double> bytes_carried(const Layout& from, const Layout& to, const Loads& loads) {
  std::vector<double> moved(std::max(from.nodes, to.nodes));
  Divider givers(from), takers(to);
  for (const Load& load : loads) {
    givers.for_each_part(load, [&](NodeIndex giver, const Load& held) {
      takers.for_each_part(held, [&](NodeIndex taker, const Load& part) {
        if (giver == taker) return;
        moved[giver] += part.bytes;
        moved[taker] += part.bytes;
      });
    });
  }
  return moved;
}

double ghost_work(const Layout& layout, const Loads& loads, double radius) {
  const auto widened = [margin = Vec3{radius, radius, radius}](const Box& box) {
    return Box{box.low - margin, box.high + margin};
  };
  double seen = 0;
  for (const Load& load : loads) {
    for_each_leaf_in(layout.tree, widened(load.box),
                     [&](const BoxTree::Branch& leaf) { seen += load.clipped(widened(leaf.box)).work; });
  }
  return std::max(0.0, seen - total(loads, &Load::work));
}

}  // namespace halo
