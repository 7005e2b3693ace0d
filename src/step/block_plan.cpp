#include "step/block_plan.hpp"

#include <algorithm>
#include <cmath>
#include <optional>

#include "step/cell_index.hpp"

namespace halo {
namespace {

constexpr double tolerated_growth = 1.5;
constexpr double least_likeness = 0.6;  // what two boxes share, of the larger
// An old cut is kept if the side that it cuts is this much of the longest, and no part is thinner than this.
constexpr double shortest_cut_side = 0.6;
constexpr double thinnest_part = 0.25;

/// The share of a clump that lies in `box`.
double share_in(const Clump& clump, const Box& box) {
  double share = 1;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double low = clump.occupied.low[axis];
    const double high = clump.occupied.high[axis];
    if (low == high) {
      share *= box.low[axis] <= low && low < box.high[axis] ? 1 : 0;
    } else {
      share *= std::max(0.0, std::min(high, box.high[axis]) - std::max(low, box.low[axis])) / (high - low);
    }
  }
  return share;
}

class Planner {
 public:
  Planner(const Domain& domain, const Layout& layout, const BlockPlanSettings& settings, const BoxTree& last)
      : domain_(domain), layout_(layout), settings_(settings), last_(last), tree_(layout.tree) {}

  BoxTree plan(const std::vector<const Clump*>& clumps) && {
    for (BoxTree::Index index = 0; index < layout_.tree.branches().size(); ++index) {
      if (layout_.tree[index].leaf() && layout_.tree[index].value == settings_.self) peel(index, clumps);
    }
    return std::move(tree_);
  }

 private:
  bool meets_another_region(const Box& box, size_t axis, double at) const {
    Box face{box.low + 0.01 * box.size(), box.high - 0.01 * box.size()};
    face.low[axis] = face.high[axis] = at;
    const std::vector<NodeIndex> owners = layout_.owners_near(domain_, {face}, 0);
    return std::ranges::any_of(owners, [&](NodeIndex owner) { return owner != settings_.self; });
  }

  void peel(BoxTree::Index core, const std::vector<const Clump*>& clumps) {
    const Box box = tree_[core].box;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double thickness = std::max(settings_.reach + 4 * domain_.slack(), box.size()[axis] / 20);
      if (box.size()[axis] < 6 * thickness) continue;
      if (meets_another_region(box, axis, box.low[axis])) {
        core = tree_.split(core, axis, box.low[axis] + thickness) + 1;
        halve(core - 1, clumps);
      }
      if (meets_another_region(box, axis, box.high[axis])) {
        core = tree_.split(core, axis, box.high[axis] - thickness);
        halve(core + 1, clumps);
      }
    }
    halve(core, clumps);
  }

  std::optional<size_t> axis_to_cut(const Box& box, bool crowded) const {
    const Vec3 size = box.size();
    size_t longest = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double period = domain_.period()[axis];
      // No agent may be within a radius of a block on both sides.
      if (period >= fewest_radii_to_search * domain_.radius() && size[axis] > 0.501 * period) return axis;
      if (size[axis] >= size[longest]) longest = axis;
    }
    if (crowded && size[longest] > 2 * domain_.radius()) return longest;
    return std::nullopt;
  }

  /// The first cut of the last plan that would divide `box` about as well as one across `axis`, or null.
  const BoxTree::Branch* old_cut(const Box& box, size_t axis) const {
    const Vec3 size = box.size(), centre = box.centre();
    for (const BoxTree::Branch* old = &last_[BoxTree::root]; !old->leaf();) {
      const double off_centre = old->cut - centre[old->axis], side = size[old->axis];
      if (side >= shortest_cut_side * size[axis] && std::abs(off_centre) < (0.5 - thinnest_part) * side)
        return old;
      old = &last_[old->lower + (off_centre > 0 ? 0 : 1)];
    }
    return nullptr;
  }

  void halve(BoxTree::Index leaf, const std::vector<const Clump*>& clumps) {
    const Box box = tree_[leaf].box;
    std::vector<const Clump*> inside;
    double agents = 0;
    double limit = settings_.block_agents;
    for (const Clump* clump : clumps) {
      const double share = share_in(*clump, box);
      if (share == 0) continue;
      inside.push_back(clump);
      agents += share * clump->agents;
      if (alike(clump->block, box)) limit *= tolerated_growth;
    }
    const std::optional<size_t> axis = axis_to_cut(box, agents > limit);
    if (!axis) return;
    const BoxTree::Branch* old = old_cut(box, *axis);
    const BoxTree::Index lower = old != nullptr ? tree_.split(leaf, old->axis, old->cut)
                                                : tree_.split(leaf, *axis, box.centre()[*axis]);
    halve(lower, inside);
    halve(lower + 1, inside);
  }

  const Domain& domain_;
  const Layout& layout_;
  BlockPlanSettings settings_;
  const BoxTree& last_;
  BoxTree tree_;
};

}  // namespace

bool alike(const Box& before, const Box& after) {
  return volume(intersection(before, after)) > least_likeness * std::max(volume(before), volume(after));
}

BoxTree plan_blocks(const Domain& domain, const Layout& layout, const BlockPlanSettings& settings,
                    const std::vector<Clump>& clumps, const BoxTree& last) {
  std::vector<const Clump*> all;
  all.reserve(clumps.size());
  for (const Clump& clump : clumps) all.push_back(&clump);
  return Planner(domain, layout, settings, last).plan(all);
}

}  // namespace halo
