#include "step/block_plan.hpp"

#include <algorithm>
#include <cmath>
#include <optional>

#include "step/cell_index.hpp"

namespace halo {
namespace {

// Shares of the work that a block should have.
constexpr double tolerated_work = 1.5, overfull_work = 2, merged_work = 1.0 / 3;
constexpr double least_work_for_a_thread = 512;

// journal/slack.md has the figures behind these.
constexpr int most_shells = 8;
constexpr double shells_across_region = 24;
constexpr double thinnest_shell_in_radii = 4;
constexpr double least_work_in_a_slab = 600;

/// A plan is made afresh once its anchor and the region share less of the larger, or its shells are off by
/// more.
constexpr double least_likeness = 0.6;
constexpr double tolerated_thickness = 1.6;

/// The value of a branch whose cut bounds a shell or the region. Such a cut is never undone.
constexpr uint32_t peeled = 1;

using Clumps = std::vector<const Clump*>;

/// A block's surroundings should fit a second-level cache, but a smaller block has more ghosts per agent.
double most_block_work(const World& world) {
  const bool wide =
      std::ranges::any_of(world.kinds, [](const Schema& kind) { return kind.visible_bytes >= 32; });
  return wide ? 4096 : 8192;
}

size_t longest_axis(const Box& box) {
  const Vec3 size = box.size();
  size_t longest = 0;
  for (size_t axis = 1; axis < 3; ++axis) {
    if (size[axis] >= size[longest]) longest = axis;
  }
  return longest;
}

/// A letter is copied to every block within a move of its recipient, so thinner blocks would multiply the
/// post.
bool may_cut(const StepRules& rules, const Box& box) {
  const double radius = rules.model->domain.radius();
  const double for_letters =
      rules.model->world.messages.empty() ? 0 : std::min(2 * rules.near_move, 6 * radius);
  return box.size()[longest_axis(box)] > 2 * std::max(radius, for_letters);
}

class Planner {
 public:
  Planner(const StepRules& rules, const Box& region, const std::vector<Clump>& clumps, bool may_merge)
      : rules_(rules), domain_(rules.model->domain), region_(region), may_merge_(may_merge) {
    for (const Clump& clump : clumps) all_.push_back(&clump);
    plan_.tree = BoxTree(domain_.box(), BlockPlan::foreign);
    const double shared_out = work_in(region, all_) / static_cast<double>(4 * rules.threads);
    plan_.block_work = most_block_work(rules.model->world);
    if (rules.threads > 1)
      plan_.block_work = std::clamp(shared_out, least_work_for_a_thread, plan_.block_work);
    if (rules.block_agents != 0) plan_.block_work = static_cast<double>(rules.block_agents);
  }

  BlockPlan plan(const BlockPlan* last) && {
    if (region_.empty()) return std::move(plan_);
    const double thickness = shell_thickness(last != nullptr && last->shell_thickness != 0);
    if (last != nullptr && (!may_merge_ || still_suits(*last, thickness))) {
      plan_.anchor = last->anchor;
      plan_.shell_thickness = last->shell_thickness;
      revise(last->tree, BoxTree::root, BoxTree::root, all_);
    } else {
      plan_.anchor = region_;
      plan_.shell_thickness = thickness;
      peel(carve(BoxTree::root, margin() / 2));
    }
    return std::move(plan_);
  }

 private:
  double voxels_in(const Box& box) const {
    double voxels = 0;
    for (const LocalGrids::Grid& grid : rules_.grids.all()) {
      double count = 1;
      for (size_t axis = 0; axis < 3; ++axis)
        count *= grid.rule.spacing[axis] == 0 ? 1 : box.size()[axis] / grid.rule.spacing[axis];
      voxels += count;
    }
    return voxels;
  }

  double work_in(const Box& box, const Clumps& clumps) const {
    double agents = 0;
    for (const Clump* clump : clumps) agents += clump->agents_in(box);
    return work_of(agents, voxels_in(box));
  }

  static Clumps those_in(const Box& box, const Clumps& clumps) {
    Clumps inside;
    std::ranges::copy_if(clumps, std::back_inserter(inside),
                         [&](const Clump* clump) { return clump->agents_in(box) > 0; });
    return inside;
  }

  double shell_thickness(bool has_shells) const {
    double across = INFINITY;  // twice the greatest depth
    for (size_t axis = 0; axis < 3; ++axis) {
      const int faces =
          int{domain_.is_open(region_, axis, false)} + int{domain_.is_open(region_, axis, true)};
      if (faces != 0) across = std::min(across, region_.size()[axis] * 2 / faces);
    }
    if (std::isinf(across) || rules_.is_lock_step()) return 0;
    const double work = work_in(region_, all_), grid_share = work_of(0, voxels_in(region_)) / work;
    double thickness = std::max({1.01 * rules_.reach, across / shells_across_region,
                                 across * std::min(least_work_in_a_slab, plan_.block_work / 8) / work});
    // A thin block is mostly rim, and copies its grids' margins as well.
    if (rules_.block_agents == 0)
      thickness = std::max(
          {thickness, thinnest_shell_in_radii * domain_.radius(), 4 * grid_share * rules_.grids.reach()});
    return across >= (has_shells ? 3 : 4) * thickness ? thickness : 0;
  }

  bool still_suits(const BlockPlan& last, double thickness) const {
    const double shared = volume(intersection(last.anchor, region_));
    return shared > least_likeness * std::max(volume(last.anchor), volume(region_)) &&
           std::max(thickness, last.shell_thickness) <=
               tolerated_thickness * std::min(thickness, last.shell_thickness);
  }

  /// How far blocks reach beyond a face that has moved out, so that it can move on without new ones.
  double margin() const {
    if (plan_.shell_thickness != 0) return plan_.shell_thickness;
    return std::max(region_.size()[longest_axis(region_)] / shells_across_region, domain_.radius());
  }

  /// Returns the leaf on the inner side. The other is left as it is if the cut does not divide this one.
  BoxTree::Index cut_off(BoxTree::Index leaf, size_t axis, bool upper, double at) {
    const Box box = plan_.tree[leaf].box;
    if (at <= box.low[axis] || at >= box.high[axis]) return leaf;
    const BoxTree::Index lower = plan_.tree.split(leaf, axis, at);
    plan_.tree.set(leaf, peeled);
    return upper ? lower : lower + 1;
  }

  /// Cuts a foreign leaf down to the region and a margin, and returns what is left.
  BoxTree::Index carve(BoxTree::Index leaf, double margin) {
    for (size_t axis = 0; axis < 3; ++axis) {
      leaf = cut_off(leaf, axis, false, region_.low[axis] - margin);
      leaf = cut_off(leaf, axis, true, region_.high[axis] + margin);
    }
    return leaf;
  }

  void peel(BoxTree::Index core) {
    const double thickness = plan_.shell_thickness;
    const auto has_room = [&](double depth) {
      for (size_t axis = 0; axis < 3; ++axis) {
        const int faces =
            int{domain_.is_open(region_, axis, false)} + int{domain_.is_open(region_, axis, true)};
        if (faces != 0 && region_.size()[axis] < faces * depth + thickness) return false;
      }
      return true;
    };
    for (int shell = 1; thickness != 0 && shell <= most_shells && has_room(shell * thickness); ++shell) {
      for (size_t axis = 0; axis < 3; ++axis) {
        for (const bool upper : {false, true}) {
          if (!domain_.is_open(region_, axis, upper)) continue;
          const double depth = shell * thickness;
          const BoxTree::Index outer = core;
          core = cut_off(outer, axis, upper, upper ? region_.high[axis] - depth : region_.low[axis] + depth);
          if (core != outer) halve(upper ? core + 1 : core - 1, all_, 1);
        }
      }
    }
    halve(core, all_, 1);
  }

  /// No agent may be within a radius of a block on both sides.
  std::optional<size_t> axis_that_wraps(const Box& box) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      const double period = domain_.period()[axis];
      if (period >= fewest_radii_to_search * domain_.radius() && box.size()[axis] > 0.501 * period)
        return axis;
    }
    return std::nullopt;
  }

  /// The roundest fraction of the anchor near the middle. Blocks of different shells then mostly share their
  /// cuts, and each reads the rims of few others.
  double middle_of(const Box& box, size_t axis) const {
    const double centre = box.centre()[axis], low = plan_.anchor.low[axis];
    for (double unit = plan_.anchor.size()[axis] / 2; unit >= box.size()[axis] / 8; unit /= 2) {
      const double cut = low + unit * std::round((centre - low) / unit);
      if (std::abs(cut - centre) < box.size()[axis] / 4) return cut;
    }
    return centre;
  }

  void halve(BoxTree::Index leaf, const Clumps& clumps, double tolerance) {
    plan_.tree.set(leaf, BlockPlan::block);
    const Box box = plan_.tree[leaf].box;
    const Clumps inside = those_in(box, clumps);
    const std::optional<size_t> wraps = axis_that_wraps(box);
    if (!wraps && (work_in(box, inside) <= tolerance * plan_.block_work || !may_cut(rules_, box))) return;
    const size_t axis = wraps.value_or(longest_axis(box));
    const BoxTree::Index lower = plan_.tree.split(leaf, axis, middle_of(box, axis));
    halve(lower, inside, 1);
    halve(lower + 1, inside, 1);
  }

  void revise(const BoxTree& last, BoxTree::Index index, BoxTree::Index leaf, const Clumps& clumps) {
    const BoxTree::Branch& old = last[index];
    if (!overlap(old.box, region_)) return;
    if (old.leaf() && old.value == BlockPlan::foreign) return halve(carve(leaf, margin()), clumps, 1);
    if (old.leaf()) return halve(leaf, clumps, tolerated_work);
    const Clumps inside = those_in(old.box, clumps);
    if (may_merge_ && old.value != peeled && !axis_that_wraps(old.box) &&
        work_in(old.box, inside) < merged_work * plan_.block_work)
      return plan_.tree.set(leaf, BlockPlan::block);
    const BoxTree::Index lower = plan_.tree.split(leaf, old.axis, old.cut);
    plan_.tree.set(leaf, old.value);
    revise(last, old.lower, lower, inside);
    revise(last, old.lower + 1, lower + 1, inside);
  }

  const StepRules& rules_;
  const Domain& domain_;
  Box region_;
  bool may_merge_;
  Clumps all_;
  BlockPlan plan_;
};

}  // namespace

double Clump::agents_in(const Box& box) const {
  double share = 1;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double low = occupied.low[axis], high = occupied.high[axis];
    if (low == high) {
      share *= box.low[axis] <= low && low < box.high[axis] ? 1 : 0;
    } else {
      share *= std::max(0.0, std::min(high, box.high[axis]) - std::max(low, box.low[axis])) / (high - low);
    }
  }
  return share * agents;
}

bool BlockPlan::is_overfull(const StepRules& rules, const Box& box, size_t agents) const {
  return static_cast<double>(agents) > overfull_work * block_work && may_cut(rules, box);
}

bool BlockPlan::covers(const Box& region) const {
  return std::ranges::none_of(tree.branches(), [&](const BoxTree::Branch& branch) {
    return branch.leaf() && branch.value == foreign && overlap(branch.box, region);
  });
}

BlockPlan plan_blocks(const StepRules& rules, const Box& region, const std::vector<Clump>& clumps,
                      const BlockPlan* last, bool may_merge) {
  return Planner(rules, region, clumps, may_merge).plan(last);
}

}  // namespace halo
