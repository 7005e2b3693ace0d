#include "balance/loads.hpp"

#include <algorithm>

namespace halo {
namespace {

/// Calls visit(owner, part) for each part into which the layout cuts the load.
void for_each_part(const Layout& layout, const Load& load, const auto& visit,
                   BoxTree::Index from = BoxTree::root) {
  const BoxTree::Branch& branch = layout.tree[from];
  if (branch.leaf()) return visit(branch.value, load.clipped(branch.box));
  if (load.box.low[branch.axis] < branch.cut) for_each_part(layout, load, visit, branch.lower);
  if (load.box.high[branch.axis] > branch.cut) for_each_part(layout, load, visit, branch.lower + 1);
}

void add(Load& sum, const Load& part) {
  sum.work += part.work;
  sum.bytes += part.bytes;
  sum.agents += part.agents;
}

}  // namespace

Load Load::clipped(const Box& within) const {
  const Box part = intersection(box, within);
  if (part.empty()) return {};
  double share = 1;
  for (size_t axis = 0; axis < 3; ++axis) share *= part.size()[axis] / box.size()[axis];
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
  for (const Load& load : loads) {
    for_each_part(layout, load, [&](NodeIndex node, const Load& part) { add(nodes[node], part); });
  }
  return nodes;
}

Loads loads_in(const Layout& layout, const Loads& places, const Loads& loads) {
  std::vector<Loads> by_node(layout.nodes);
  for (const Load& load : loads)
    for_each_part(layout, load, [&](NodeIndex node, const Load& part) { by_node[node].push_back(part); });
  Loads found;
  for (const Load& place : places) {
    Load& sum = found.emplace_back(Load{place.box});
    for_each_part(layout, place, [&](NodeIndex node, const Load& part) {
      for (const Load& load : by_node[node]) add(sum, load.clipped(part.box));
    });
  }
  return found;
}

double most_bytes_moved(const Layout& from, const Layout& to, const Loads& loads) {
  std::vector<double> moved(std::max(from.nodes, to.nodes));
  for (const Load& load : loads) {
    for_each_part(from, load, [&](NodeIndex giver, const Load& held) {
      for_each_part(to, held, [&](NodeIndex taker, const Load& part) {
        if (giver == taker) return;
        moved[giver] += part.bytes;
        moved[taker] += part.bytes;
      });
    });
  }
  return std::ranges::max(moved);
}

}  // namespace halo
