#include "reference/plain_substances.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "agents/exact_total.hpp"
#include "numerics/elimination.hpp"
#include "numerics/fresh_doses.hpp"
#include "numerics/overdrafts.hpp"
#include "numerics/reaction_swings.hpp"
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
  Advance(const SubstanceRule& rule, const Holding& holding, PlainGrid& grid)
      : rule_(rule),
        state_(holding.state),
        voxels_(rule.grid.voxels),
        source_(voxels_),
        production_(voxels_) {
    equations_.level = rule.levels.data();
    equations_.loss = Cells(voxels_);
    for (auto& pair : equations_.openness) pair.fill(Cells(voxels_));
    Cells relative(voxels_);
    fixed_ = Cells(voxels_);
    for_each_voxel(all(), [&](Voxel voxel) {
      relative[voxel] = rule.relative_diffusion(voxel);
      has_wall_ |= relative[voxel] == 0;
      fixed_[voxel] = rule.fixed(voxel).value_or(-1);
      if (is_fixed(voxel) && holding.hold != nullptr) fixed_[voxel] = rule.held(voxel, holding);
      source_[voxel] = rule.source(voxel);
    });
    if (holding.hold != nullptr) rule.check_hold(state_, std::ranges::max(fixed_.values) >= 0);
    for_each_voxel(all(), [&](Voxel voxel) {
      const auto [production, clearance] = grid.take_deposits(voxel);
      if (is_fixed(voxel)) return;
      const double to_fixed = open_faces(voxel, relative);
      equations_.loss[voxel] =
          ((rule.storage + rule.settings->decay) + to_fixed) + clearance * rule.per_volume;
      production_[voxel] = production * rule.per_volume;
    });
  }

  /// The largest, and its voxel.
  std::pair<double, Voxel> worst_overdraft(const Cells& start, const Cells& reacted) const {
    std::pair<double, Voxel> worst{};
    for_each_voxel(all(), [&](Voxel voxel) {
      const double overdraft = rule_.overdraft(start[voxel], reacted[voxel]);
      if (!is_fixed(voxel) && overdraft > worst.first) worst = {overdraft, voxel};
    });
    return worst;
  }

  Overdrafts::Stock stock(const Cells& start, const Cells& reacted) const {
    Overdrafts::Stock found{.largest = std::max(std::ranges::max(start.values), 0.0)};
    const Cells gain = gains(start, reacted);
    for_each_voxel(
        all(), [&](Voxel at) { found.is_supplied |= rule_.is_supplied(start[at], reacted[at], gain[at]); });
    return found;
  }

  Cells sub_step(const Cells& start, const Cells& reacted) {
    return solve(start, gain_ = gains(start, reacted));
  }

  /// What reactions see of `start`. `added` is what they would add.
  Cells discounted(const FreshDoses& doses, const Cells& start, Cells added) {
    bool is_fast = false;
    for_each_voxel(all(), [&](Voxel at) { is_fast |= !is_fixed(at) && doses.is_fast(removal(at)); });
    if (!is_fast) return start;
    Cells seen = start, newest = start, raised = start, dosed = start;
    double rise = 0;
    for_each_voxel(all(), [&](Voxel at) {
      const FreshDoses::Amounts amounts = doses.in(at, start[at]);
      newest[at] = amounts.newest, dosed[at] += amounts.earlier;
      rise = std::max({rise, amounts.newest, amounts.earlier});
    });
    if (rise == 0) return start;
    rise = std::max(rise, std::ranges::max(start.values));
    for (double& value : raised.values) value += rise;
    for (double& gain : added.values) gain = std::max(gain, 0.0);
    const Cells plain = sub_step(start, added);
    raised = sub_step(raised, added), dosed = sub_step(dosed, added);
    for_each_voxel(all(), [&](Voxel at) {
      seen[at] = FreshDoses::seen(start[at], newest[at], {plain[at], raised[at], dosed[at]}, rise);
    });
    return seen;
  }

  SwingTest::Move last_move(Voxel at, const Cells& start, const Cells& end) const {
    return {start[at], end[at], gain_[at], removal(at), is_fixed(at)};
  }

 private:
  VoxelRange all() const { return {{}, voxels_}; }
  bool is_fixed(Voxel voxel) const { return fixed_[voxel] >= 0; }

  Cells gains(const Cells& start, const Cells& reacted) const {
    Cells gain(voxels_);
    for_each_voxel(all(), [&](Voxel voxel) {
      if (is_fixed(voxel)) return;
      const bool is_emptied = rule_.overdraft(start[voxel], reacted[voxel]) > 0;
      const double kept = is_emptied ? 0 : rule_.storage * start[voxel] + reacted[voxel];
      const double from_walls = equations_.over_faces(
          voxel, [](const AxisCell& constants, size_t side, Voxel) { return constants.inflow[side]; });
      gain[voxel] = ((kept + source_[voxel]) + production_[voxel]) + from_walls;
    });
    return gain;
  }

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

  /// The rate at which a voxel's substance leaves the grid, or goes into the sub-step's store.
  double removal(Voxel voxel) const {
    return equations_.loss[voxel] + equations_.over_faces(voxel, [](const AxisCell& constants, size_t side,
                                                                    Voxel) { return constants.wall[side]; });
  }

  /// 1 for each voxel that is fixed, or from which diffusion leads to one with enough removal.
  Cells drained() const {
    Cells marks(voxels_);
    std::vector<Voxel> next;
    for_each_voxel(all(), [&](Voxel voxel) {
      if (is_fixed(voxel) || removal(voxel) > 0) next.push_back(voxel);
    });
    while (!next.empty()) {
      Voxel voxel = next.back();
      next.pop_back();
      for (size_t axis = 0; axis < 3; ++axis) voxel[axis] = (voxel[axis] + voxels_[axis]) % voxels_[axis];
      if (std::exchange(marks[voxel], 1) == 1) continue;
      for (size_t face = 0; face < 6; ++face) {
        const size_t axis = face / 2, side = face % 2;
        if (rule_.levels[0].axes[axis][voxel[axis]].link[side] * equations_.openness[axis][side][voxel] > 0)
          next.push_back(across(voxel, axis, side));
      }
    }
    return marks;
  }

  struct Survey {
    bool is_sealed = false;    ///< some voxel exchanges with no other, or has no way out
    bool is_uneven = false;    ///< some voxel's rates are lost in the rounding error of another's
    double enclosed = 0;       ///< the largest diagonal of those with no way out
    double amplification = 0;  ///< a bound on it
    Cells inverse;             ///< a local correction is this times the residual
    Cells scales;              ///< of a residual's rounding error; 0 for a voxel with no way out
  };

  /// Fails if the equations have no answer.
  Survey survey(const Cells& gain) const {
    const Cells is_drained = drained();
    Survey found{.is_sealed = has_wall_, .inverse = Cells(voxels_), .scales = Cells(voxels_)};
    bool has_removal = false, piles_up = false;
    double fastest = 0, slowest = 0;
    for_each_voxel(all(), [&](Voxel voxel) {
      if (is_fixed(voxel)) return;
      const double diagonal = equations_.diagonal(voxel), diffusive = equations_.diffusive_loss(voxel);
      found.is_sealed |= diffusive == 0 || is_drained[voxel] == 0;
      has_removal |= removal(voxel) > 0;
      piles_up |= is_drained[voxel] == 0 && (gain[voxel] > 0 || removal(voxel) > 0);
      if (is_drained[voxel] == 0) found.enclosed = std::max(found.enclosed, diagonal);
      fastest = std::max(fastest, diffusive);
      if (diagonal > 0) slowest = std::max(slowest, 1 / diagonal);
    });
    found.is_uneven = SubstanceRule::rounding * (fastest * slowest) > rule_.settings->tolerance;
    if (piles_up) rule_.fail_as_unsolved(state_, has_removal);
    for_each_voxel(all(), [&](Voxel voxel) {
      const double diagonal = is_drained[voxel] == 0 ? found.enclosed : equations_.diagonal(voxel);
      found.inverse[voxel] = diagonal > 0 ? 1 / diagonal : 0;
      if (is_drained[voxel] == 0 || is_fixed(voxel)) return;
      found.scales[voxel] = std::max(diagonal, found.enclosed);
      found.amplification =
          std::max(found.amplification, removal(voxel) > 0 ? diagonal / removal(voxel) : INFINITY);
    });
    if (found.enclosed > 0) found.amplification = INFINITY;
    return found;
  }

  /// A guess plus its correction, and the numbers by which it is judged.
  struct Candidate {
    Cells values;
    double supply = 0, demand = 0, largest = 0, change = 0, last_change = 0, highest = 0;
    double size = 0;           ///< the value of which errors are a share
    double excess = 0;         ///< the least size for which every voxel's residual is small enough
    double lowest = INFINITY;  ///< the least value that a voxel would have without its own sinks
  };

  double faintness(Voxel voxel, double value) const {
    const double diagonal = equations_.diagonal(voxel);
    const double without_sinks = (rule_.storage + rule_.settings->decay) + equations_.diffusive_loss(voxel);
    return diagonal > 0 ? (without_sinks / diagonal) / std::abs(value) : 0;
  }

  /// `left` is the residual after the correction.
  Candidate candidate(const Cells& start, const Cells& gain, const Cells& values, const Cells& correction,
                      const Cells& left, double allowed_error, double enclosed) const {
    Candidate next{Cells(voxels_)};
    for_each_voxel(all(), [&](Voxel voxel) {
      const double most = is_fixed(voxel) ? fixed_[voxel] : INFINITY;
      const double before = std::min(start[voxel], most);
      const double result = next.values[voxel] =
          std::max(std::min(values[voxel] + correction[voxel], most), 0.0);
      next.largest = std::max({next.largest, before, result});
      next.change = std::max(next.change, std::abs(result - before));
      next.last_change = std::max(next.last_change, std::abs(correction[voxel]));
      next.highest = std::max(next.highest, result);
      next.lowest = std::min(next.lowest, 1 / faintness(voxel, result));
      const double allowed = allowed_error * removal(voxel) +
                             SubstanceRule::rounding * std::max(equations_.diagonal(voxel), enclosed);
      if (left[voxel] != 0) next.excess = std::max(next.excess, std::abs(left[voxel]) / allowed);
    });
    next.supply = grid_sum(voxels_, [&](Voxel voxel) { return gain[voxel]; });
    next.demand = grid_sum(voxels_, [&](Voxel voxel) { return removal(voxel) * next.values[voxel]; });
    next.size = std::max(next.supply <= SubstanceRule::negligible_supply ? next.largest : next.highest,
                         GridRule::negligible);
    if (next.supply <= SubstanceRule::negligible_supply) next.lowest = INFINITY;
    return next;
  }

  bool is_solved(const Candidate& next, double scale, double allowed_error, double amplification,
                 bool has_enclosure) const {
    const double tolerance = rule_.settings->tolerance;
    if (next.last_change >
        tolerance * (rule_.varying ? std::max(next.change, next.largest / 1024) : next.largest))
      return false;
    if (next.excess > next.size) return false;
    if (next.excess * allowed_error > next.lowest / 2 + SubstanceRule::rounding * next.size) return false;
    const double hidden = SubstanceRule::rounding * amplification;
    const double error =
        (next.excess * (allowed_error + hidden) + hidden * (next.size / 2 + next.last_change)) +
        (next.supply > 0 ? std::abs(scale - 1) * next.highest : 0);
    if (!(error <= tolerance * next.size)) return false;
    return std::abs(next.supply - next.demand) <=
               rule_.allowed_imbalance(amplification, has_enclosure) * next.demand ||
           next.supply <= SubstanceRule::negligible_supply;
  }

  Cells finished(Cells values, double scale) const {
    for_each_voxel(all(), [&](Voxel voxel) {
      const double value = is_fixed(voxel) ? fixed_[voxel] : scale * values[voxel];
      values[voxel] = value < GridRule::negligible ? 0 : value;
    });
    return values;
  }

  enum class Goal : uint8_t { amplification, values, traces };

  /// What an iteration is given, and leaves to the next.
  struct Search {
    Survey found;
    double amplification = 0;  ///< a bound on it
    double size = 0;           ///< the value of which errors are a share
    bool is_local = false, has_traces = false;
  };

  Cells solve(const Cells& start, const Cells& gain) const {
    const double most = rule_.most_amplification();
    const bool surveys = rule_.surveyed || rule_.amplification > most;
    const Survey found = surveys ? survey(gain) : Survey{};
    const double amplification =
        surveys ? std::min(rule_.amplification, found.amplification) : rule_.amplification;
    if (found.is_uneven) return eliminated(start, gain);
    Search search{.found = found, .amplification = amplification};
    search.is_local = search.found.is_sealed &= rule_.surveyed;
    if (amplification > most) {
      Search probe = search;
      probe.size = SubstanceRule::probe_excess;
      const std::optional<Cells> amplified =
          iterate(Goal::amplification, Cells(voxels_), found.scales, gain, probe);
      if (amplified) search.amplification = std::ranges::max(amplified->values);
    }
    if (search.amplification > most) return eliminated(start, gain);
    std::optional<Cells> values = iterate(Goal::values, start, gain, gain, search);
    if (values && search.has_traces) values = with_traces_resolved(*std::move(values), gain, found, search);
    return values ? *std::move(values) : eliminated(start, gain);
  }

  std::optional<Cells> with_traces_resolved(Cells values, const Cells& gain, const Survey& found,
                                            Search search) const {
    const auto for_each_trace = [&](double level, const auto& visit) {
      for_each_voxel(all(), [&](Voxel at) {
        if ((found.enclosed == 0 || found.scales[at] != 0) && faintness(at, values[at]) * level > 1)
          visit(at);
      });
    };
    const double faintest = std::max(SubstanceRule::faintest_trace * search.size, GridRule::negligible);
    while ((search.size = SubstanceRule::trace_level(search.size, search.amplification)) > faintest) {
      Cells right(voxels_);
      for_each_trace(search.size, [&](Voxel at) { right[at] = gain[at] - equations_.apply(values, at); });
      const std::optional<Cells> lack = iterate(Goal::traces, Cells(voxels_), right, gain, search);
      if (!lack) return std::nullopt;
      if (!search.has_traces) return values;
      for (size_t i = 0; i < values.values.size(); ++i) values.values[i] += lack->values[i];
      values = finished(values, 1);
    }
    for_each_trace(faintest, [&](Voxel at) {
      values[at] = std::min(gain[at] / (rule_.storage > 0 ? removal(at) : equations_.diagonal(at)), faintest);
    });
    return finished(values, 1);
  }

  double link(Voxel voxel, size_t axis) const {
    return rule_.levels[0].axes[axis][voxel[axis]].link[1] * equations_.openness[axis][1][voxel];
  }

  Cells eliminated(const Cells& start, const Cells& gain) const {
    std::vector<VoxelEquation> equations;
    for_each_voxel(all(), [&](Voxel at) {
      equations.push_back({gain[at], removal(at), start[at], {link(at, 0), link(at, 1), link(at, 2)}});
    });
    Cells values(voxels_);
    values.values = solve_by_elimination(rule_, state_, equations);
    return finished(values, 1);
  }

  /// The largest difference across an open face of a voxel with no way out.
  double largest_jump(const Cells& values, const Survey& found) const {
    double jump = 0;
    for_each_voxel(all(), [&](Voxel at) {
      for (size_t axis = 0; axis < 3; ++axis) {
        if (found.scales[at] == 0 && link(at, axis) > 0)
          jump = std::max(jump, std::abs(values[at] - values[across(at, axis, 1)]));
      }
    });
    return jump;
  }

  /// Flexible conjugate gradients for A(x) = `right`, with a multigrid cycle or a local correction as the
  /// preconditioner. If the goal is the amplification, the result's only value is a bound on that.
  std::optional<Cells> iterate(Goal goal, const Cells& start, const Cells& right, const Cells& gain,
                               Search& search) const {
    Survey& found = search.found;
    Cells values = start, direction(voxels_), residual(voxels_), correction(voxels_), response(voxels_),
          left(voxels_);
    double curvature = 0, length = 0, magnifier = 1, fresh_excess = 0, drift = 0, direction_drift = 0;
    double allowed_error = goal == Goal::values ? rule_.allowed_error : 0;
    bool is_fresh = true;
    for (int cycle = 0; cycle < rule_.most_cycles; ++cycle) {
      if (cycle == SubstanceRule::most_multigrid_cycles && !search.is_local) {
        found = survey(gain);
        search.is_local = true;
        curvature = 0;
      }
      for_each_voxel(all(), [&](Voxel at) {
        residual[at] = is_fresh ? right[at] - equations_.apply(values, at)
                                : residual[at] - length * equations_.apply(direction, at);
      });
      if (search.is_local) {
        for_each_voxel(all(), [&](Voxel at) { correction[at] = found.inverse[at] * residual[at]; });
      } else {
        correction = plain_cycle(rule_.levels, 0, equations_, residual);
      }
      for_each_voxel(all(), [&](Voxel at) {
        response[at] = equations_.apply(correction, at);
        left[at] = residual[at] - response[at];
      });
      const Candidate next = candidate(start, gain, values, correction, left, allowed_error, found.enclosed);
      if (!std::isfinite(next.supply + next.demand)) break;
      drift += SubstanceRule::rounding * next.largest;
      const double scale = next.demand > 0 && !found.is_sealed ? next.supply / next.demand : 1;
      if (goal == Goal::values) search.size = next.size;
      if (goal == Goal::amplification) {
        const double reach = next.highest + 2 * next.last_change;
        if (reach > SubstanceRule::probe_overshoot * rule_.most_amplification()) return std::nullopt;
        const double unmet = SubstanceRule::rounding * (next.excess + reach / 2);
        if (is_fresh && next.excess <= search.size && unmet < 0.5)
          return Cells({1, 1, 1}, next.highest / (1 - unmet));
      } else if (goal == Goal::traces) {
        search.has_traces = cycle > 0 || next.last_change > 0;
        if (is_fresh && next.excess <= search.size) {
          for_each_voxel(all(), [&](Voxel at) { values[at] += correction[at]; });
          return values;
        }
      } else if (is_fresh &&
                 is_solved(next, scale, allowed_error, search.amplification, found.enclosed > 0)) {
        search.has_traces = next.lowest < SubstanceRule::trace_level(next.size, search.amplification);
        Cells result = finished(next.values, scale);
        if (found.enclosed == 0) return result;
        const double error = largest_jump(result, found) * static_cast<double>(all().count()) + drift;
        return error <= rule_.settings->tolerance * next.size ? std::optional(result) : std::nullopt;
      } else {
        allowed_error = rule_.error_allowed_by(next.lowest, next.size);
      }

      const auto product = [&](const Cells& a, const Cells& b) {
        return grid_sum(voxels_, [&](Voxel at) { return (magnifier * a[at]) * (magnifier * b[at]); });
      };
      const double overlap = product(direction, response);
      double kept = curvature > 0 ? overlap / curvature : 0;
      curvature = product(correction, response) - kept * overlap;
      length = product(correction, residual) / curvature;
      if (!(curvature > 0 && std::isfinite(length))) kept = curvature = 0, length = 1;
      for_each_voxel(all(), [&](Voxel at) {
        direction[at] = correction[at] - kept * direction[at];
        values[at] += length * direction[at];
      });
      direction_drift = SubstanceRule::rounding * next.largest + std::abs(kept) * direction_drift;
      drift += std::abs(length) * direction_drift;
      if (std::exchange(magnifier, rule_.magnifier(search.size)) != rule_.magnifier(search.size))
        curvature = 0;
      if (!search.is_local) continue;
      if (is_fresh) fresh_excess = next.excess;
      is_fresh = next.excess <= std::min(fresh_excess, search.size) / 2;
      if (is_fresh) curvature = 0;
    }
    return std::nullopt;
  }

  const SubstanceRule& rule_;
  uint64_t state_;
  Voxel voxels_;
  PlainOperator equations_;
  Cells fixed_;  ///< -1 for an ordinary voxel
  Cells source_, production_, gain_;
  bool has_wall_ = false;  ///< some voxel lets nothing through
};

/// What reactions add for each unit of time.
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
      if (reaction.law) speed = rule.law(reaction, reactants, state, voxel);
      net[voxel] += yield.units * speed;
    });
  }
  return net;
}

using Advances = std::vector<std::pair<const SubstanceRule*, Advance>>;

/// Slows the mixture's reactions, whose `nets` are by grid, or throws ModelFailure. See overdrafts.hpp.
void settle_overdrafts(const World& world, const Mixture& mixture, uint64_t state, const Advances& due,
                       const std::vector<Cells>& start, const std::vector<Cells>& seen,
                       std::vector<Cells>& nets) {
  std::vector<Overdrafts::Stock> stocks;
  std::vector<std::pair<Voxel, double>> worst;  // with its loss
  bool is_unsettled = false;
  for (const auto& [rule, advance] : due) {
    if (rule->mixture != mixture[0]->mixture) continue;
    const uint32_t grid = rule->handle.index;
    const auto [overdraft, voxel] = advance.worst_overdraft(start[grid], nets[grid]);
    worst.emplace_back(voxel, -nets[grid][voxel]);
    is_unsettled |=
        rule->needs_settling(overdraft, stocks.emplace_back(advance.stock(start[grid], nets[grid])).largest);
  }
  if (!is_unsettled) return;
  Overdrafts overdrafts(world, mixture, state, stocks);
  for_each_voxel({{}, mixture[0]->grid.voxels}, [&](Voxel at) {
    std::vector<double> values, levels;
    for (const SubstanceRule* rule : mixture)
      values.push_back(start[rule->handle.index][at]), levels.push_back(seen[rule->handle.index][at]);
    const std::span<const double> net = overdrafts.settle(at, values, levels);
    for (size_t i = 0; i < net.size(); ++i) nets[mixture[i]->handle.index][at] = net[i];
  });
  for (size_t i = 0; i < mixture.size(); ++i) {
    const auto [voxel, loss] = worst[i];
    if (overdrafts.is_harmful(i))
      mixture[i]->fail_as_overdrawn(world, state, voxel, start[mixture[i]->handle.index][voxel], loss);
  }
}

/// The suspects are of one mixture, which goes on from `values` until none is left.
void try_suspects(const World& world, uint64_t state, Advances& due, std::vector<Cells> values,
                  std::vector<SuspectedSwing>& suspects) {
  for (bool has_any = true; std::exchange(has_any, false);) {
    const std::vector<Cells> start = values;
    for (auto& [rule, advance] : due) {
      const uint32_t grid = rule->handle.index;
      if (rule->mixture == suspects[0].rule->mixture)
        values[grid] = advance.sub_step(start[grid], reacted(world, *rule, state, start));
    }
    for (SuspectedSwing& suspect : suspects)
      has_any |= suspect.stays_after(values[suspect.rule->handle.index][suspect.voxel], world, state);
  }
}

}  // namespace

void advance_substances(const World& world, const std::vector<SubstanceRule>& rules, const Moment& moment,
                        std::vector<PlainGrid>& grids) {
  const uint64_t state = moment.step;
  std::vector<Cells> values(grids.size()), sums(grids.size());
  Advances due;
  int most_sub_steps = 0;
  for (const SubstanceRule& rule : rules) {
    if (!rule.handle.advances_in(state)) continue;
    const uint32_t grid = rule.handle.index;
    due.emplace_back(&rule, Advance(rule, rule.holding(world, moment), grids[grid]));
    values[grid] = sums[grid] = Cells(rule.grid.voxels);
    std::copy_n(grids[grid].whole().values, values[grid].values.size(), values[grid].values.begin());
    most_sub_steps = std::max(most_sub_steps, rule.sub_steps);
  }
  for (int sub_step = 0; sub_step < most_sub_steps; ++sub_step) {
    const std::vector<Cells> start = values;
    std::vector<Cells> seen = start;
    for (auto& [rule, advance] : due) {
      const uint32_t grid = rule->handle.index;
      if (const FreshDoses doses(world, *rule, moment, sub_step);
          sub_step < rule->sub_steps && doses.may_be_any())
        seen[grid] = advance.discounted(doses, start[grid], reacted(world, *rule, state, start));
    }
    std::vector<const SubstanceRule*> stepped;
    std::vector<Cells> nets(grids.size());
    for (const auto& [rule, advance] : due) {
      if (sub_step >= rule->sub_steps) continue;
      nets[rule->handle.index] = reacted(world, *rule, state, seen);
      stepped.push_back(rule);
    }
    for (const Mixture& mixture : mixtures_of(stepped))
      settle_overdrafts(world, mixture, state, due, start, seen, nets);
    for (auto& [rule, advance] : due) {
      if (sub_step >= rule->sub_steps) continue;
      const uint32_t grid = rule->handle.index;
      values[grid] = advance.sub_step(start[grid], nets[grid]);
      for (size_t i = 0; i < sums[grid].values.size(); ++i) sums[grid].values[i] += values[grid].values[i];
    }
    for (const Mixture& mixture : mixtures_of(stepped)) {
      SwingTest test(world, mixture, state, sub_step);
      std::vector<SuspectedSwing> suspects;
      for_each_voxel({{}, mixture[0]->grid.voxels}, [&](Voxel voxel) {
        std::vector<SwingTest::Move> moves;
        for (const auto& [rule, advance] : due) {
          const uint32_t grid = rule->handle.index;
          if (rule->mixture == mixture[0]->mixture)
            moves.push_back(advance.last_move(voxel, start[grid], values[grid]));
        }
        test.check(voxel, moves, suspects);
      });
      if (!suspects.empty()) try_suspects(world, state, due, values, suspects);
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
