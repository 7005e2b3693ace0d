#include "space/box_tree.hpp"

#include <cmath>
#include <utility>

namespace halo {
namespace {

constexpr uint8_t leaf_mark = 3;
constexpr size_t deepest = 1000;  // walks of the tree are recursive

bool can_cut(const Box& box, size_t axis, double cut) {
  return axis < 3 && box.low[axis] < cut && cut < box.high[axis];
}

}  // namespace

BoxTree::Index BoxTree::split(Index leaf, size_t axis, double cut) {
  Branch lower = branches_[leaf];
  HALO_CHECK(lower.leaf() && can_cut(lower.box, axis, cut));
  Branch upper = lower;
  lower.box.high[axis] = cut;
  upper.box.low[axis] = cut;
  const auto first = static_cast<Index>(branches_.size());
  branches_[leaf] = {branches_[leaf].box, cut, static_cast<uint32_t>(axis), first};
  branches_.push_back(lower);
  branches_.push_back(upper);
  return first;
}

void BoxTree::write(Bytes& out) const {
  put(out, branches_[root].box);
  for (std::vector<Index> open{root}; !open.empty();) {
    const Branch& branch = branches_[open.back()];
    open.pop_back();
    if (branch.leaf()) {
      put(out, leaf_mark);
      put(out, branch.value);
    } else {
      put(out, static_cast<uint8_t>(branch.axis));
      put(out, branch.cut);
      open.insert(open.end(), {branch.lower + 1, branch.lower});
    }
  }
}

BoxTree BoxTree::read(Reader& in, uint32_t value_limit) {
  const auto box = in.get<Box>();
  if (box.empty() || !std::isfinite(length(box.size()))) throw Corrupt("a layout has no volume");
  BoxTree tree(box);
  for (std::vector<std::pair<Index, size_t>> open{{root, 0}}; !open.empty();) {
    const auto [index, depth] = open.back();
    open.pop_back();
    const auto axis = in.get<uint8_t>();
    if (axis == leaf_mark) {
      tree.set(index, in.get<uint32_t>());
      if (tree[index].value >= value_limit) throw Corrupt("a layout names a node that does not exist");
      continue;
    }
    const auto cut = in.get<double>();
    if (!can_cut(tree[index].box, axis, cut) || depth == deepest) throw Corrupt("a layout has a bad cut");
    const Index lower = tree.split(index, axis, cut);
    open.insert(open.end(), {{lower + 1, depth + 1}, {lower, depth + 1}});
  }
  return tree;
}

}  // namespace halo
