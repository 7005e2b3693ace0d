#include "balance/loads.hpp"

namespace halo {
namespace {

Box widened(const Box& box, double by) { return {box.low - Vec3{by, by, by}, box.high + Vec3{by, by, by}}; }

}  // namespace

Load Load::clipped(const Box& within) const {
  const Box part = intersection(box, within);
  if (part.empty()) return {};
  double share = 1;
  for (size_t axis = 0; axis < 3; ++axis) share *= part.size()[axis] / box.size()[axis];
  return {part, share * work, share * bytes, share * agents, growth, owner};
}

std::vector<Loads> loads_by_leaf(const BoxTree& tree, const Loads& loads) {
  std::vector<Loads> leaves(tree.branches().size());
  for (const Load& load : loads) {
    for_each_leaf_in(tree, load.box, [&](BoxTree::Index leaf) {
      if (const Load part = load.clipped(tree[leaf].box); !part.box.empty()) leaves[leaf].push_back(part);
    });
  }
  return leaves;
}

double total(const Loads& loads, double Load::*amount) {
  double sum = 0;
  for (const Load& load : loads) sum += load.*amount;
  return sum;
}

std::vector<Burden> burdens(const Layout& layout, const Loads& loads, double radius) {
  std::vector<Burden> nodes(layout.nodes);
  for (const BoxTree::Branch& branch : layout.tree.branches()) nodes[branch.value].boxes += branch.leaf();
  for (const Load& load : loads) {
    for_each_leaf_in(layout.tree, widened(load.box, radius), [&](BoxTree::Index index) {
      const BoxTree::Branch& leaf = layout.tree[index];
      const Load inside = load.clipped(leaf.box);
      Burden& node = nodes[leaf.value];
      node.work += inside.work;
      node.ghost_work += load.clipped(widened(leaf.box, radius)).work - inside.work;
      node.bytes += inside.bytes;
      if (leaf.value == load.owner) return;
      node.bytes_in += inside.bytes;
      nodes[load.owner].bytes_out += inside.bytes;
    });
  }
  return nodes;
}

}  // namespace halo
