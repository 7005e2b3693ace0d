#include "space/layout_path.hpp"

#include <algorithm>
#include <cmath>

namespace halo {
namespace {

bool same_shape(const BoxTree& a, BoxTree::Index in_a, const BoxTree& b, BoxTree::Index in_b) {
  const BoxTree::Branch &one = a[in_a], &other = b[in_b];
  if (one.leaf() || other.leaf()) return one.leaf() && other.leaf() && one.value == other.value;
  return one.axis == other.axis && same_shape(a, one.lower, b, other.lower) &&
         same_shape(a, one.lower + 1, b, other.lower + 1);
}

struct Blend {
  const BoxTree &a, &b;
  double share;
  BoxTree& tree;

  /// Returns false if rounding has left no room for some cut.
  bool fill(BoxTree::Index leaf, BoxTree::Index in_a, BoxTree::Index in_b) const {
    const BoxTree::Branch &one = a[in_a], &other = b[in_b];
    if (one.leaf()) return tree.set(leaf, one.value), true;
    const double cut = one.cut + share * (other.cut - one.cut);
    if (cut <= tree[leaf].box.low[one.axis] || cut >= tree[leaf].box.high[one.axis]) return false;
    const BoxTree::Index lower = tree.split(leaf, one.axis, cut);
    return fill(lower, one.lower, other.lower) && fill(lower + 1, one.lower + 1, other.lower + 1);
  }
};

}  // namespace

bool same_shape(const Layout& a, const Layout& b) {
  return a.nodes == b.nodes && same_shape(a.tree, BoxTree::root, b.tree, BoxTree::root);
}

Layout between(const Layout& a, const Layout& b, double share) {
  Layout layout{BoxTree(a.tree[BoxTree::root].box), a.nodes};
  return Blend{a.tree, b.tree, share, layout.tree}.fill(BoxTree::root, BoxTree::root, BoxTree::root) ? layout
                                                                                                     : a;
}

LayoutPath::LayoutPath(uint64_t first_step, std::shared_ptr<const Layout> first)
    : settled_(std::move(first)), current_(settled_), step_(first_step), last_step_(first_step) {}

void LayoutPath::add(LayoutChange change) {
  const Layout& layout = *change.layout;
  layout.regions();
  if (change.first_step <= std::max(last_step_, step_) || change.steps == 0 || change.steps > UINT32_MAX ||
      layout.nodes < last().nodes || layout.tree[BoxTree::root].box != last().tree[BoxTree::root].box ||
      (change.steps > 1 && !same_shape(last(), layout))) {
    throw Corrupt("a change of layout does not follow the one before");
  }
  last_step_ = change.first_step + change.steps - 1;
  changes_.push_back(std::move(change));
}

const std::shared_ptr<const Layout>& LayoutPath::at(uint64_t step) {
  if (std::exchange(step_, step) == step) return current_;
  for (; !changes_.empty() && changes_.front().first_step <= step; changes_.pop_front(), ++ended_) {
    const LayoutChange& change = changes_.front();
    if (const uint64_t made = step - change.first_step + 1; made < change.steps) {
      const double share = static_cast<double>(made) / static_cast<double>(change.steps);
      return current_ = std::make_shared<const Layout>(between(*settled_, *change.layout, share));
    }
    settled_ = change.layout;
  }
  return current_ = settled_;
}

}  // namespace halo
