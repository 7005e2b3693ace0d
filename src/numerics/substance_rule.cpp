#include "numerics/substance_rule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <halo/math.hpp>
#include <set>
#include <stdexcept>
#include <utility>

#include "agents/feedback.hpp"
#include "agents/model_call.hpp"
#include "agents/thrown.hpp"
#include "base/error.hpp"

namespace halo {
namespace {

constexpr int most_substance_sub_steps = 10000;
constexpr double largest_value = 1e100;  // the solver sums products of two
constexpr double tightest_tolerance = 1e-9, loosest_tolerance = 0.1;

bool usable(double value) { return value >= 0 && value <= largest_value; }

void require(bool condition, const SubstanceSettings& substance, std::string_view advice) {
  if (!condition) throw BadInput(fmt::format("substance '{}': {}", substance.name, advice));
}

void require(bool condition, const Reaction& reaction, std::string_view advice) {
  if (!condition) throw BadInput(fmt::format("reaction '{}': {}", reaction.name, advice));
}

void check_settings(const World& world, const SubstanceSettings& settings) {
  require(usable(settings.diffusion), settings, "diffusion must be from 0 to 1e100");
  require(usable(settings.decay), settings, "decay must be from 0 to 1e100");
  require(usable(settings.time_step) && usable(1 / settings.time_step), settings,
          "time_step must be from 1e-100 to 1e100");
  require(settings.every >= 1, settings, "every must be at least 1");
  require(settings.sub_steps >= 0 && settings.sub_steps <= most_substance_sub_steps, settings,
          fmt::format("sub_steps must be from 1 to {}, or 0 to have them chosen", most_substance_sub_steps));
  require(settings.tolerance >= tightest_tolerance && settings.tolerance <= loosest_tolerance, settings,
          fmt::format("tolerance must be from {} to {}", tightest_tolerance, loosest_tolerance));
  require(usable(settings.wall_value), settings, "wall_value must be from 0 to 1e100");
  require(!settings.metered || std::isfinite(world.longest_move), settings,
          "it is metered, so world.longest_move must be set");
  for (size_t axis = 0; axis < 3 && settings.metered; ++axis) {
    require(world.walls[axis] != Wall::periodic || world.size[axis] == 0 ||
                settings.walls[axis] == GridWall::periodic,
            settings, "it is metered, so its walls must be periodic wherever the world's are");
  }
}

FaceRules face_rules(const World& world, const SubstanceSettings& settings, const GridRule& grid) {
  FaceRules faces;
  for (size_t axis = 0; axis < 3; ++axis) faces[axis].fill({grid.walls[axis], settings.wall_value});
  for (const FaceCondition& condition : settings.faces) {
    const auto face = static_cast<size_t>(condition.face);
    require(face < 6 && world.size[face / 2] != 0, settings,
            "the world has no faces on its flat axis; remove that one from `faces`");
    require(condition.wall != GridWall::periodic && grid.walls[face / 2] != GridWall::periodic, settings,
            "both faces of an axis are periodic or neither is; set that in `walls`, and not in `faces`");
    require(usable(condition.value), settings, "a face's value must be from 0 to 1e100");
    faces[face / 2][face % 2] = {condition.wall, condition.value};
  }
  return faces;
}

double rate_of_slowest_mode(const World& world, const SubstanceRule& rule) {
  double rate = rule.settings->decay;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto fixed = std::ranges::count(rule.faces[axis], GridWall::fixed, &FaceRule::wall);
    if (fixed == 0) continue;
    const double wave_number = pi / 2 * static_cast<double>(fixed) / world.size[axis];
    rate += rule.settings->diffusion * wave_number * wave_number;
  }
  return rate;
}

/// The fewest sub-steps with which the empty grid's slowest mode is off by at most a sixteenth of its
/// amplitude after an advance. That is never more than five.
int sub_steps_for_accuracy(const World& world, const SubstanceRule& rule) {
  const double exponent = rate_of_slowest_mode(world, rule) * rule.handle.advance_time;
  for (int count = 1;; ++count) {
    if (!(halo::pow(1 + exponent / count, -count) - halo::exp(-exponent) > 1.0 / 16)) return count;
  }
}

int units_in(const std::vector<Substance>& side, const SubstanceRule& rule) {
  return static_cast<int>(std::ranges::count(side, rule.handle.index, &Substance::index));
}

std::vector<SubstanceRule*> parties_to(const Reaction& reaction, std::vector<SubstanceRule>& rules) {
  std::vector<SubstanceRule*> parties;
  size_t known = 0;
  for (SubstanceRule& rule : rules) {
    const int units = units_in(reaction.reactants, rule) + units_in(reaction.products, rule);
    if (units != 0) parties.push_back(&rule);
    known += units;
  }
  require(known == reaction.reactants.size() + reaction.products.size(), reaction,
          "it names a substance that world.substance has not made yet");
  return parties;
}

std::array<bool, 3> periodic_axes(const SubstanceRule& rule) {
  const auto& [x, y, z] = rule.grid.walls;
  return {x == GridWall::periodic, y == GridWall::periodic, z == GridWall::periodic};
}

void add_yields(const World& world, size_t index, std::vector<SubstanceRule>& rules) {
  const Reaction& reaction = world.reactions[index];
  require(!reaction.reactants.empty(), reaction, "it needs a reactant; without one, use `source`");
  require(usable(reaction.rate), reaction, "rate must be from 0 to 1e100");
  require(!reaction.law || reaction.rate == 0, reaction, "give either a rate or a law");
  const std::vector<SubstanceRule*> parties = parties_to(reaction, rules);
  for (SubstanceRule* rule : parties) {
    const SubstanceSettings &own = *rule->settings, &first = *parties[0]->settings;
    require(own.voxels == first.voxels && own.time_step == first.time_step && own.every == first.every,
            reaction,
            fmt::format("give '{}' and '{}' the same voxels, time_step and every", first.name, own.name));
    require(periodic_axes(*rule) == periodic_axes(*parties[0]), reaction,
            fmt::format("make '{}' and '{}' periodic on the same axes", first.name, own.name));
    const int units = units_in(reaction.products, *rule) - units_in(reaction.reactants, *rule);
    require(
        units >= 0 || !own.steady, reaction,
        fmt::format("it uses up '{}', which is steady and so has no store; set .steady = false", own.name));
    if (units != 0) rule->yields.push_back({index, units});
    rule->is_converted |= units < 0 && std::ranges::any_of(parties, [&](const SubstanceRule* other) {
                            return units_in(reaction.products, *other) > units_in(reaction.reactants, *other);
                          });
    rule->keeps_errors = true;
  }
}

/// For each grid, the most reactions in a row by which `from` leads to the making of its substance, or 0.
/// Chains pass only through steady substances. The number for `from` is above 0 if it is on a loop.
std::vector<size_t> chains_from(const World& world, const std::vector<SubstanceRule>& rules,
                                const SubstanceRule& from) {
  std::vector<size_t> lengths(world.grids.size());
  std::set<uint32_t> ends{from.handle.index};
  for (size_t length = 1; length <= rules.size() && !ends.empty(); ++length) {
    const auto is_end = [last = std::exchange(ends, {})](Substance one) { return last.contains(one.index); };
    for (const SubstanceRule& rule : rules) {
      for (const SubstanceRule::Yield& yield : rule.yields) {
        if (yield.units < 0 || !rule.settings->steady) continue;
        if (std::ranges::none_of(world.reactions[yield.reaction].reactants, std::cref(is_end))) continue;
        lengths[rule.handle.index] = length;
        ends.insert(rule.handle.index);
      }
    }
  }
  return lengths;
}

/// Reactions read the values at a sub-step's start, so each link in a chain of steady substances takes one
/// more.
int sub_steps_to_settle(const World& world, const std::vector<SubstanceRule>& rules,
                        const SubstanceRule& rule) {
  if (!rule.settings->steady) return 1;
  const std::vector<size_t> lengths = chains_from(world, rules, rule);
  require(
      lengths[rule.handle.index] == 0, *rule.settings,
      "it is steady, but reactions make it from itself, directly or through other steady substances, so it "
      "may have several steady states or none; set .steady = false");
  return 1 + static_cast<int>(std::ranges::max(lengths));
}

/// Reactions see a dose for a whole sub-step before any of it fades, so their yield is too large by the share
/// that fades in that time. These keep it to a tenth. A first level is a dose too, if nothing keeps it up.
int sub_steps_for_doses(const World& world, const SubstanceRule& rule) {
  const SubstanceSettings& settings = *rule.settings;
  const bool is_reactant = std::ranges::any_of(
      world.reactions, [&](const Reaction& reaction) { return units_in(reaction.reactants, rule) != 0; });
  bool is_kept_up = settings.source || settings.fixed;
  for (size_t face = 0; face < 6; ++face) {
    const FaceRule& own = rule.faces[face / 2][face % 2];
    is_kept_up |= own.wall == GridWall::fixed && own.value > 0;
  }
  const bool is_dosed =
      (settings.initial && !is_kept_up) ||
      std::ranges::count(world.grid_changes, rule.handle.index, &detail::GridChange::grid) != 0;
  if (!is_reactant || !is_dosed) return 1;
  const double count = std::ceil(10 * rate_of_slowest_mode(world, rule) * rule.handle.advance_time);
  return static_cast<int>(std::clamp<double>(count, 1, most_substance_sub_steps));
}

/// Reactions are explicit, so they may take only part of what a voxel holds in one sub-step. Only for those
/// of first order is that known in advance. Growth needs as many sub-steps, since what stops it must be as
/// fast.
int choose_sub_steps(const World& world, const SubstanceRule& rule) {
  const SubstanceSettings& settings = *rule.settings;
  double taken = 0, grown = 0;
  for (const SubstanceRule::Yield& yield : rule.yields) {
    const Reaction& reaction = world.reactions[yield.reaction];
    if (reaction.reactants.size() == 1 && units_in(reaction.reactants, rule) == 1)
      (yield.units < 0 ? taken : grown) += std::abs(yield.units) * reaction.rate * rule.handle.advance_time;
  }
  const double least = std::floor(taken) + 1;
  const double enough = std::ceil(2 * std::max(taken, grown));
  require(
      enough <= most_substance_sub_steps, settings,
      fmt::format("its reactions need {} sub-steps, and are unstable with far fewer; lower their rates, or "
                  "time_step",
                  enough));
  require(settings.sub_steps == 0 || settings.sub_steps >= least, settings,
          fmt::format("its reactions are unstable with sub_steps = {}; set at least {}, or 0 to have them "
                      "chosen, or lower their rates",
                      settings.sub_steps, least));
  if (settings.sub_steps != 0) return settings.sub_steps;
  if (settings.steady) return 1;
  return std::max(
      {sub_steps_for_accuracy(world, rule), sub_steps_for_doses(world, rule), static_cast<int>(enough)});
}

/// Substances that are linked by reactions are one mixture, and take the most sub-steps that any of them
/// needs.
void form_mixtures(const World& world, std::vector<SubstanceRule>& rules) {
  for (size_t pass = 0; pass < rules.size(); ++pass) {
    for (const Reaction& reaction : world.reactions) {
      const std::vector<SubstanceRule*> parties = parties_to(reaction, rules);
      const int most = std::ranges::max(parties, {}, &SubstanceRule::sub_steps)->sub_steps;
      const uint32_t first = std::ranges::min(parties, {}, &SubstanceRule::mixture)->mixture;
      for (SubstanceRule* rule : parties) rule->sub_steps = most, rule->mixture = first;
    }
  }
}

std::optional<double> evaluate(const SubstanceRule& rule, std::string_view name, Voxel voxel,
                               const auto& function, uint64_t step = 0) {
  const Vec3 at = rule.grid.centre(voxel);
  std::string problem;
  try {
    const ModelCall call(*rule.values, step, at);
    const std::optional<double> value = function(at);
    check_float_mode();
    if (!value || usable(*value)) return value;
    problem = fmt::format("must be from 0 to 1e100, not {:g}", *value);
  } catch (...) {
    problem = fmt::format("threw: {}", thrown_text());
  }
  throw ModelFailure(fmt::format("{}substance '{}': {}({:g}, {:g}, {:g}) {}",
                                 step == 0 ? "" : fmt::format("step {}: ", step), rule.settings->name, name,
                                 at.x, at.y, at.z, problem));
}

/// A(x) is at least the diagonal for a large enough constant, and for a parabola that rises from a fixed
/// wall.
double amplification_of(const SubstanceRule& rule) {
  if (rule.settings->relative_diffusion) return INFINITY;
  const double diffusive = 4 * (rule.coupling.x + rule.coupling.y + rule.coupling.z);
  if (diffusive == 0) return 1;
  const double least_loss = rule.storage + rule.settings->decay;
  double longest_stay = least_loss > 0 ? 1 / least_loss : INFINITY;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto fixed = std::ranges::count(rule.faces[axis], GridWall::fixed, &FaceRule::wall);
    if (fixed == 0 || rule.coupling[axis] == 0) continue;
    const double depth = rule.grid.voxels[axis] / static_cast<double>(fixed);
    longest_stay = std::min(longest_stay, (depth * depth / 2 + 1) / rule.coupling[axis]);
  }
  return 1 + diffusive * longest_stay;
}

/// The mean of a hold's curve over `count` steps from `first`. A level curve gives exactly its level.
double mean_of(const SubstanceRule& rule, const Holding& holding, Voxel voxel, uint64_t first,
               uint64_t count) {
  const auto mean = [&](Vec3 at) {
    const double level = holding.hold->value(first, at);
    double surplus = 0, known = 1;
    for (uint64_t steps = first + 1; steps - first < count && usable(level); ++steps, ++known) {
      // The run may end before a later step, so a curve need have no value there.
      const bool is_due = steps <= holding.steps_since;
      try {
        const double value = holding.hold->value(steps, at);
        if (!usable(value) && is_due) return value;
        if (!usable(value)) break;
        surplus += value - level;
      } catch (...) {
        if (is_due) throw;
        break;
      }
    }
    return level + surplus / known;
  };
  return evaluate(rule, "the value of world.hold at ", voxel, mean, holding.state + 1).value_or(0);
}

/// Whether a hold has been above 0 in some voxel, and is back at 0 in all when an advance first sees it.
bool is_over_unseen(const SubstanceRule& rule, const Holding& holding) {
  if (holding.steps_since == 0 || holding.steps_since >= rule.handle.every) return false;
  bool is_on = false, was_on = false;
  for_each_row({{}, rule.grid.voxels}, [&](Voxel at, size_t) {
    for (; !is_on && at[0] < rule.grid.voxels[0]; ++at[0]) {
      if (!rule.fixed(at)) continue;
      is_on = mean_of(rule, holding, at, holding.steps_since, 1) != 0;
      for (uint64_t steps = 0; !is_on && !was_on && steps < holding.steps_since; ++steps)
        was_on = mean_of(rule, holding, at, steps, 1) != 0;
    }
  });
  return was_on && !is_on;
}

[[noreturn]] void fail_as_lost(const SubstanceRule& rule, uint64_t state, uint64_t steps_since,
                               std::string_view fate) {
  throw ModelFailure(
      fmt::format("step {}: a hold of substance '{}' would be lost: it began {} steps ago, and {}, but the "
                  "substance advances only once in {} steps; lower its `every`",
                  state + 1, rule.settings->name, steps_since, fate, rule.handle.every));
}

[[noreturn]] void fail_as_unstable(const World& world, const SubstanceRule& rule, uint64_t state, Voxel voxel,
                                   std::string_view symptom, double sub_steps) {
  const bool is_used_up =
      std::ranges::any_of(rule.yields, [](SubstanceRule::Yield one) { return one.units < 0; });
  std::vector<std::string> names;
  for (const SubstanceRule::Yield& yield : rule.yields) {
    if (yield.units < 0 || !is_used_up) names.push_back(world.reactions[yield.reaction].name);
  }
  const Vec3 at = rule.grid.centre(voxel);
  const std::string advice =
      std::isfinite(sub_steps)
          ? fmt::format("set its sub_steps to at least {:g}, or lower the rate or time_step",
                        std::ceil(sub_steps))
          : "a law must give 0 where a substance that it uses up is 0";
  throw ModelFailure(fmt::format("step {}: reaction '{}' is unstable: {} at ({:g}, {:g}, {:g}); {}",
                                 state + 1, fmt::join(names, "' or '"), symptom, at.x, at.y, at.z, advice));
}

}  // namespace

std::vector<SubstanceRule> substance_rules(const World& world) {
  std::vector<SubstanceRule> rules;
  for (const auto& [settings, handle] : world.substances) {
    check_settings(world, settings);
    SubstanceRule& rule = rules.emplace_back();
    rule.settings = &settings;
    rule.values = &world.grids[handle.index];
    rule.handle = handle;
    rule.mixture = handle.index;
    rule.grid = grid_rule(world, handle.index);
    rule.faces = face_rules(world, settings, rule.grid);
    rule.varying = settings.fixed || settings.relative_diffusion;
    const bool has_barriers = settings.relative_diffusion || settings.diffusion == 0;
    rule.surveyed = has_barriers || (settings.steady && settings.decay == 0);
    rule.allowed_error = has_barriers ? 0 : settings.tolerance / 2;
    rule.keeps_errors = !settings.steady || settings.metered;
    // Local corrections travel one voxel in a cycle.
    rule.most_cycles += 100 * (rule.grid.voxels[0] + rule.grid.voxels[1] + rule.grid.voxels[2]);
    double volume = 1;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double spacing = rule.grid.spacing[axis];
      if (spacing == 0) continue;
      volume *= spacing;
      rule.coupling[axis] = settings.diffusion / (spacing * spacing);
      require(usable(rule.coupling[axis]), settings, "diffusion is too fast for its voxels; use other units");
    }
    rule.per_volume = 1 / volume;
  }
  for (size_t reaction = 0; reaction < world.reactions.size(); ++reaction) add_yields(world, reaction, rules);
  for (SubstanceRule& rule : rules) {
    rule.sub_steps = sub_steps_to_settle(world, rules, rule);
    rule.sub_steps = std::max(rule.sub_steps, choose_sub_steps(world, rule));
  }
  form_mixtures(world, rules);
  for (SubstanceRule& rule : rules) {
    if (rule.keeps_errors) rule.allowed_error = 0;
    rule.storage = rule.settings->steady ? 0 : rule.sub_steps / rule.handle.advance_time;
    // Where diffusion varies, nothing bounds it in advance.
    const double least_loss = rule.settings->relative_diffusion ? 0 : rule.storage + rule.settings->decay;
    rule.levels = multigrid_levels(rule.grid.voxels, rule.coupling, rule.faces, least_loss);
    rule.levels[0].background_loss = rule.storage + rule.settings->decay;
    rule.least_fading =
        rule.settings->relative_diffusion ? rule.settings->decay : rate_of_slowest_mode(world, rule);
    rule.amplification = amplification_of(rule);
  }
  return rules;
}

const SubstanceRule* substance_of(const std::vector<SubstanceRule>& rules, uint32_t grid) {
  const auto found = std::ranges::find_if(rules, [&](const SubstanceRule& rule) {
    return rule.handle.index == grid || rule.handle.mean == grid;
  });
  return found != rules.end() ? &*found : nullptr;
}

double SubstanceRule::initial(Voxel voxel) const {
  if (const std::optional<double> held = fixed(voxel)) return *held;
  return settings->initial ? evaluate(*this, "initial", voxel, settings->initial).value_or(0) : 0;
}

double SubstanceRule::source(Voxel voxel) const {
  return settings->source ? evaluate(*this, "source", voxel, settings->source).value_or(0) : 0;
}

double SubstanceRule::relative_diffusion(Voxel voxel) const {
  if (!settings->relative_diffusion) return 1;
  return evaluate(*this, "relative_diffusion", voxel, settings->relative_diffusion).value_or(1);
}

double SubstanceRule::relative_diffusion_to_read(Voxel voxel) const {
  try {
    return relative_diffusion(voxel);
  } catch (const ModelFailure&) {
    return 1;
  }
}

std::optional<double> SubstanceRule::fixed(Voxel voxel) const {
  return settings->fixed ? evaluate(*this, "fixed", voxel, settings->fixed) : std::nullopt;
}

double SubstanceRule::held(Voxel voxel, const Holding& holding) const {
  if (holding.steps_since_unseen == 0) return mean_of(*this, holding, voxel, holding.first, holding.count);
  const double now = mean_of(*this, holding, voxel, holding.steps_since, 1);
  for (uint64_t steps = 0; steps + holding.steps_since < holding.steps_since_unseen; ++steps) {
    if (mean_of(*this, holding, voxel, steps, 1) != now)
      fail_as_lost(*this, holding.state, holding.steps_since_unseen, "has begun again");
  }
  return now;
}

Holding SubstanceRule::holding(const World& world, const Moment& moment) const {
  Holding latest{.state = moment.step};
  std::optional<uint64_t> unused;  // the steps since the earliest firing that no advance has seen yet
  for (const detail::Hold& hold : world.holds) {
    const std::optional<uint64_t> since = hold.trigger.steps_since(moment.step, moment.met_in.data());
    if (hold.grid != handle.index || !since) continue;
    if (latest.hold == nullptr || *since <= latest.steps_since) latest = {&hold, moment.step, *since};
    if (*since < handle.every) unused = std::max(unused, since);
  }
  if (unused > latest.steps_since)
    fail_as_lost(*this, moment.step, unused.value_or(0), "another has replaced it");
  if (latest.hold == nullptr) return latest;
  if (is_over_unseen(*this, latest)) fail_as_lost(*this, moment.step, latest.steps_since, "is over");
  latest.first = latest.steps_since / handle.every * handle.every;
  const Trigger& trigger = latest.hold->trigger;
  // The curve ends with its period, if the trigger goes on firing for as long as an advance.
  const uint64_t periods = (handle.every - 1) / trigger.period + 1;
  const bool begins_again = trigger.times > 1 && latest.first < trigger.period &&
                            trigger.steps_since(moment.step - latest.steps_since + periods * trigger.period,
                                                moment.met_in.data()) == 0;
  if (!latest.hold->is_constant)
    latest.count =
        begins_again ? std::min<uint64_t>(handle.every, trigger.period - latest.first) : handle.every;
  if (latest.steps_since >= moment.step) return latest;
  const uint64_t gap = latest.steps_since + 1;
  const std::optional<uint64_t> before = trigger.steps_since(moment.step - gap, moment.met_in.data());
  if (before && gap + *before < handle.every) latest.steps_since_unseen = gap + *before;
  return latest;
}

void SubstanceRule::check_change(uint64_t state, double in_fixed, double in_others) const {
  if (in_fixed <= in_others) return;
  throw ModelFailure(fmt::format(
      "step {}: most of the change of substance '{}' would be lost, since it is in fixed voxels, which go "
      "back "
      "to their values at once; set those with world.hold, and let world.change_grid leave them as they are",
      state + 1, settings->name));
}

void SubstanceRule::check_hold(uint64_t state, bool has_fixed_voxel) const {
  if (has_fixed_voxel) return;
  throw ModelFailure(
      fmt::format("step {}: world.hold would have no effect, since `fixed` gives substance '{}' no value at "
                  "the centre of "
                  "any voxel; use more voxels, or a wider region",
                  state + 1, settings->name));
}

void SubstanceRule::check_rates(double mass_per_time, double clearance) const {
  if (usable(mass_per_time) && usable(clearance)) return;
  throw std::out_of_range(fmt::format(
      "substance '{}' needs rates from 0 to 1e100, not a production of {:g} and a clearance of {:g}",
      settings->name, mass_per_time, clearance));
}

void SubstanceRule::fail_as_overdrawn(const World& world, uint64_t state, Voxel voxel, double value,
                                      double loss) const {
  fail_as_unstable(world, *this, state, voxel,
                   fmt::format("in one sub-step it takes more '{}' than there is", settings->name),
                   value > 0 ? 2 * loss * handle.advance_time / value : INFINITY);
}

void SubstanceRule::fail_as_swinging(const World& world, uint64_t state, Voxel voxel, double factor) const {
  fail_as_unstable(world, *this, state, voxel,
                   fmt::format("it makes '{}' swing up and down within a few sub-steps", settings->name),
                   factor * sub_steps);
}

void SubstanceRule::fail_as_unsolved(uint64_t state, bool had_demand) const {
  const bool may_pile_up = settings->steady && settings->decay == 0;
  std::vector<std::string_view> advice;
  if (may_pile_up && !had_demand) {
    advice.emplace_back(
        "nothing removes it, and a steady substance needs a way out: give it decay, a fixed wall or agents "
        "that consume it, or set .steady = false");
  } else {
    if (may_pile_up && (settings->diffusion == 0 || settings->relative_diffusion))
      advice.emplace_back("give it decay, if it is produced in a place that it cannot diffuse out of");
    if (settings->relative_diffusion)
      advice.emplace_back("bring the values of relative_diffusion nearer to each other");
    if (settings->tolerance < SubstanceSettings{}.tolerance) advice.emplace_back("raise its tolerance");
    advice.emplace_back("look for a rate that is so large that the others are lost in its rounding error");
  }
  throw ModelFailure(fmt::format("step {}: the solver found no answer for substance '{}'; {}", state + 1,
                                 settings->name, fmt::join(advice, "; or ")));
}

void SubstanceRule::fail_as_too_large(uint64_t state) const {
  throw ModelFailure(fmt::format(
      "step {}: the solver found no answer for substance '{}': in some place it is removed or let through so "
      "much more slowly than it diffuses that rounding error could exceed its tolerance, and it has too many "
      "voxels to be solved directly; raise its tolerance, or give it more decay{}{}, or fewer voxels",
      state + 1, settings->name, settings->steady ? "" : ", or more sub_steps",
      settings->relative_diffusion ? ", or values of relative_diffusion that are 0 or nearer to each other"
                                   : ""));
}

void SubstanceRule::fail_as_out_of_range(uint64_t state) const {
  throw ModelFailure(fmt::format(
      "step {}: the solver found no answer for substance '{}': in some place it is removed at a rate below "
      "1e-150, or would rise above 1e150; give it more decay, or use other units",
      state + 1, settings->name));
}

double SubstanceRule::law(const Reaction& reaction, std::span<const double> reactants, uint64_t state,
                          Voxel voxel) const {
  const Vec3 at = grid.centre(voxel);
  std::string problem;
  try {
    const ModelCall call(*values, state + 1, at);
    const double speed = reaction.law(reactants);
    check_float_mode();
    if (usable(speed)) return speed;
    problem = fmt::format("must be from 0 to 1e100, not {:g}", speed);
  } catch (...) {
    problem = fmt::format("threw: {}", thrown_text());
  }
  throw ModelFailure(fmt::format("step {}: in the voxel at ({:g}, {:g}, {:g}), reaction '{}': law({:g}) {}",
                                 state + 1, at.x, at.y, at.z, reaction.name, fmt::join(reactants, ", "),
                                 problem));
}

}  // namespace halo
