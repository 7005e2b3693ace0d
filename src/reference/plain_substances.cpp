#include "reference/plain_substances.hpp"

#include <algorithm>
#include <cmath>

#include "agents/exact_total.hpp"
#include "reference/plain_multigrid.hpp"

namespace halo {
namespace {

/// In each brick: a sum for each x, over z and y; and the sum of those. Bricks are added exactly.
template <class Term>
double grid_sum(Voxel voxels, Term term) {
  constexpr int32_t side = SubstanceRule::brick;
  Voxel bricks;
  for (size_t axis = 0; axis < 3; ++axis) bricks[axis] = (voxels[axis] + side - 1) / side;
  ExactTotal total;
  for_each_voxel({{}, bricks}, [&](Voxel brick) {
    const auto [x, y, z] = Voxel{side * brick[0], side * brick[1], side * brick[2]};
    double sum = 0;
    for (int32_t i = x; i < x + side; ++i) {
      double column = 0;
      for_each_voxel(intersection({{i, y, z}, {i + 1, y + side, z + side}}, {{}, voxels}),
                     [&](Voxel voxel) { column += term(voxel); });
      sum += column;
    }
    total.add(sum);
  });
  return total.rounded();
}

/// One substance in one advance.
class Advance {
 public:
  Advance(const SubstanceRule& rule, uint64_t state, PlainGrid& grid)
      : rule_(rule), state_(state), voxels_(rule.grid.voxels), source_(voxels_), production_(voxels_) {
    equations_.level = rule.levels.data();
    equations_.loss = Cells(voxels_);
    for (auto& pair : equations_.openness) pair.fill(Cells(voxels_));
    Cells relative(voxels_);
    fixed_ = Cells(voxels_);
    for_each_voxel(all(), [&](Voxel voxel) {
      relative[voxel] = rule.relative_diffusion(voxel);
      fixed_[voxel] = rule.fixed(voxel).value_or(-1);
      source_[voxel] = rule.source(voxel);
    });
    for_each_voxel(all(), [&](Voxel voxel) {
      const auto [production, clearance] = grid.take_deposits(voxel);
      if (is_fixed(voxel)) return;
      const double to_fixed = open_faces(voxel, relative);
      equations_.loss[voxel] =
          ((rule.storage + rule.settings->decay) + to_fixed) + clearance * rule.per_volume;
      production_[voxel] = production * rule.per_volume;
    });
  }

  /// `reacted` is what reactions add for each unit of time.
  Cells sub_step(const World& world, const Cells& start, const Cells& reacted) const {
    Cells gain(voxels_);
    for_each_voxel(all(), [&](Voxel voxel) {
      if (is_fixed(voxel)) return;
      const double kept = rule_.storage * start[voxel] + reacted[voxel];
      if (reacted[voxel] < 0 && kept < 0)
        rule_.fail_as_unstable(world, state_, voxel, start[voxel], -reacted[voxel]);
      const double from_walls = equations_.over_faces(
          voxel, [](const AxisCell& constants, size_t side, Voxel) { return constants.inflow[side]; });
      gain[voxel] = ((kept + source_[voxel]) + production_[voxel]) + from_walls;
    });
    return solve(start, gain);
  }

 private:
  VoxelRange all() const { return {{}, voxels_}; }
  bool is_fixed(Voxel voxel) const { return fixed_[voxel] >= 0; }

  /// A face to a fixed voxel is shut, and becomes a source and a rate of loss, which is returned.
  double open_faces(Voxel voxel, const Cells& relative) {
    double to_fixed = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      for (size_t side = 0; side < 2; ++side) {
        const double link = rule_.levels[0].axes[axis][voxel[axis]].link[side];
        const Voxel next = link == 0 ? voxel : across(voxel, axis, side);
        const double a = relative[voxel], b = relative[next];
        const double openness = a == b ? a : 2 * (a * b) / (a + b);
        if (is_fixed(next)) {
          to_fixed += link * openness;
          source_[voxel] += (link * openness) * fixed_[next];
        } else {
          equations_.openness[axis][side][voxel] = openness;
        }
      }
    }
    return to_fixed;
  }

  /// What `values` plus `correction` come to if that is near enough to the solution. Sets `had_demand` if
  /// any of that is being removed.
  std::optional<Cells> accept(const Cells& start, const Cells& gain, const Cells& values,
                              const Cells& correction, bool& had_demand) const {
    Cells result(voxels_);
    double largest = 0, change = 0, last_change = 0;
    for_each_voxel(all(), [&](Voxel voxel) {
      result[voxel] = std::max(values[voxel] + correction[voxel], 0.0);
      largest = std::max({largest, start[voxel], result[voxel]});
      change = std::max(change, std::abs(result[voxel] - start[voxel]));
      last_change = std::max(last_change, std::abs(correction[voxel]));
    });
    const double supply = grid_sum(voxels_, [&](Voxel voxel) { return gain[voxel]; });
    const double demand = grid_sum(voxels_, [&](Voxel voxel) {
      const double to_walls = equations_.over_faces(
          voxel, [](const AxisCell& constants, size_t side, Voxel) { return constants.wall[side]; });
      return (equations_.loss[voxel] + to_walls) * result[voxel];
    });
    had_demand |= demand > 0;
    if (!std::isfinite(supply + demand)) rule_.fail_as_unsolved(state_, had_demand);
    const double tolerance = rule_.settings->tolerance;
    if (last_change > tolerance * (rule_.varying ? std::max(change, largest / 1024) : largest)) return {};
    if (std::abs(supply - demand) > tolerance * demand && supply > SubstanceRule::negligible_supply)
      return {};

    const double scale = demand > 0 ? supply / demand : 1;
    for_each_voxel(all(), [&](Voxel voxel) {
      const double value = is_fixed(voxel) ? fixed_[voxel] : scale * result[voxel];
      result[voxel] = value < GridRule::negligible ? 0 : value;
    });
    return result;
  }

  /// Flexible conjugate gradients, with a multigrid cycle as the preconditioner.
  Cells solve(const Cells& start, const Cells& gain) const {
    Cells values = start, direction(voxels_), residual(voxels_), response(voxels_);
    double curvature = 0;
    bool had_demand = false;
    for (int cycle = 0; cycle < SubstanceRule::most_cycles; ++cycle) {
      for_each_voxel(all(), [&](Voxel at) { residual[at] = gain[at] - equations_.apply(values, at); });
      const Cells correction = plain_cycle(rule_.levels, 0, equations_, residual);
      if (std::optional<Cells> result = accept(start, gain, values, correction, had_demand)) return *result;

      for_each_voxel(all(), [&](Voxel at) { response[at] = equations_.apply(correction, at); });
      const double slope = grid_sum(voxels_, [&](Voxel at) { return correction[at] * residual[at]; });
      const double own = grid_sum(voxels_, [&](Voxel at) { return correction[at] * response[at]; });
      const double overlap = grid_sum(voxels_, [&](Voxel at) { return direction[at] * response[at]; });
      double kept = curvature > 0 ? overlap / curvature : 0;
      curvature = own - kept * overlap;
      double length = slope / curvature;
      if (!(curvature > 0 && std::isfinite(length))) kept = curvature = 0, length = 1;
      for_each_voxel(all(), [&](Voxel at) {
        direction[at] = correction[at] - kept * direction[at];
        values[at] += length * direction[at];
      });
    }
    rule_.fail_as_unsolved(state_, had_demand);
  }

  const SubstanceRule& rule_;
  uint64_t state_;
  Voxel voxels_;
  PlainOperator equations_;
  Cells fixed_;  ///< -1 for an ordinary voxel
  Cells source_, production_;
};

Cells reacted(const World& world, const SubstanceRule& rule, uint64_t state,
              const std::vector<Cells>& values) {
  Cells net(rule.grid.voxels);
  std::vector<double> reactants;
  for (const SubstanceRule::Yield& yield : rule.yields) {
    const Reaction& reaction = world.reactions[yield.reaction];
    for_each_voxel(net.all(), [&](Voxel voxel) {
      reactants.clear();
      for (const Substance& reactant : reaction.reactants) reactants.push_back(values[reactant.index][voxel]);
      double speed = reaction.rate;
      for (const double value : reactants) speed *= value;
      net[voxel] += yield.units * (reaction.law ? rule.law(reaction, reactants, state, voxel) : speed);
    });
  }
  return net;
}

}  // namespace

void advance_substances(const World& world, const std::vector<SubstanceRule>& rules, uint64_t state,
                        std::vector<PlainGrid>& grids) {
  std::vector<Cells> values(grids.size()), sums(grids.size());
  std::vector<std::pair<const SubstanceRule*, Advance>> due;
  int most_sub_steps = 0;
  for (const SubstanceRule& rule : rules) {
    if (!rule.handle.advances_in(state)) continue;
    const uint32_t grid = rule.handle.index;
    due.emplace_back(&rule, Advance(rule, state, grids[grid]));
    values[grid] = sums[grid] = Cells(rule.grid.voxels);
    std::copy_n(grids[grid].whole().values, values[grid].values.size(), values[grid].values.begin());
    most_sub_steps = std::max(most_sub_steps, rule.sub_steps);
  }
  for (int sub_step = 0; sub_step < most_sub_steps; ++sub_step) {
    const std::vector<Cells> start = values;
    for (const auto& [rule, advance] : due) {
      if (sub_step >= rule->sub_steps) continue;
      const uint32_t grid = rule->handle.index;
      values[grid] = advance.sub_step(world, start[grid], reacted(world, *rule, state, start));
      for (size_t i = 0; i < sums[grid].values.size(); ++i) sums[grid].values[i] += values[grid].values[i];
    }
  }
  for (const auto& [rule, advance] : due) {
    const uint32_t grid = rule->handle.index, mean = rule->handle.mean;
    grids[grid].load({grid, values[grid].all(), values[grid].values.data()});
    for (double& sum : sums[grid].values) sum /= rule->sub_steps;
    if (mean != detail::unlisted) grids[mean].load({mean, sums[grid].all(), sums[grid].values.data()});
  }
}

}  // namespace halo
