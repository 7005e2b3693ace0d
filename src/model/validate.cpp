#include "model/validate.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <string_view>
#include <utility>

#include "agents/feedback.hpp"
#include "agents/grid_rule.hpp"
#include "base/error.hpp"
#include "base/utf8.hpp"
#include "numerics/substance_rule.hpp"

namespace halo {
namespace {

constexpr std::string_view axis_names = "xyz";
constexpr double most_radii_along_a_side = 0x1p30;
/// Within these, volumes and their ratios neither overflow nor vanish.
constexpr double least_length = 1e-50, most_length = 1e50;
constexpr double most_plots = 0x1p40;
constexpr int most_bins = 4096;
constexpr int64_t longest_lag = 10000;

template <class... Values>
void require(bool holds, fmt::format_string<Values...> complaint, Values&&... values) {
  if (!holds) throw BadInput(fmt::format(complaint, std::forward<Values>(values)...));
}

/// Names go into the cluster's record, which could not be read back if one were not UTF-8.
void require_unique_names(const auto& items, std::string_view what) {
  std::set<std::string_view> seen;
  for (const auto& item : items) {
    require(!item.name.empty(), "every {} needs a name", what);
    require(is_utf8(item.name), "a {} name is not UTF-8: save the model's source in that encoding", what);
    require(seen.insert(item.name).second, "the {} name '{}' is used twice", what, item.name);
  }
}

void validate_length(std::string_view name, double length) {
  require(length >= least_length && length <= most_length,
          "{} must be from {} to {}, not {}: choose other units", name, least_length, most_length, length);
}

void validate_space(const World& world) {
  require(std::isfinite(world.radius) && world.radius > 0, "world.radius must be above 0, not {}",
          world.radius);
  validate_length("world.radius", world.radius);
  require(world.longest_move >= 0, "world.longest_move must be 0 or more, not {}", world.longest_move);
  for (const detail::LongMove& move : world.long_moves) {
    require(move.kind < world.kinds.size(), "world.allow_long_moves names a kind that HALO_MODEL does not");
    require(move.distance >= 0, "world.allow_long_moves needs a distance of 0 or more, not {}",
            move.distance);
  }
  require(world.size != Vec3{}, "setup must set world.size");
  for (size_t axis = 0; axis < 3; ++axis) {
    const double side = world.size[axis];
    require(std::isfinite(side) && side >= 0, "world.size.{} must be 0 or more, not {}", axis_names[axis],
            side);
    require(side <= most_radii_along_a_side * world.radius,
            "world.size.{} must be at most 2^30 radii, not {}", axis_names[axis], side / world.radius);
    if (side != 0) validate_length(fmt::format("world.size.{}", axis_names[axis]), side);
  }
}

void validate_fixed_point(const World& world) {
  const int bits = world.fixed_point_bits;
  if (bits == 0) return;
  require(bits > 0 && bits <= 64, "world.fixed_point_bits must be from 0 to 64, not {}", bits);
  for (size_t axis = 0; axis < 3; ++axis) {
    const double units = std::ldexp(world.size[axis], bits);
    require(units < 0x1p32, "world.size.{} = {} does not fit 32 bits with world.fixed_point_bits = {}",
            axis_names[axis], world.size[axis], bits);
    require(world.walls[axis] != Wall::periodic || units == std::floor(units),
            "world.size.{} = {} is periodic, so with world.fixed_point_bits = {} it must be a multiple of {}",
            axis_names[axis], world.size[axis], bits, std::ldexp(1.0, -bits));
  }
}

void validate_part(const World& world, const Box& box, std::string_view name) {
  for (size_t axis = 0; axis < 3; ++axis) {
    const double low = box.low[axis], high = box.high[axis];
    require(0 <= low && low <= high && high <= world.size[axis],
            "{} runs from {} to {} along {}, but must lie within 0 to {}", name, low, high, axis_names[axis],
            world.size[axis]);
  }
}

void validate_plots(const World& world, const Box& box, std::string_view name) {
  require(std::isfinite(world.plot_side) && world.plot_side > 0, "world.plot_side must be above 0, not {}",
          world.plot_side);
  validate_part(world, box, name);
  double plots = 1;
  for (size_t axis = 0; axis < 3; ++axis)
    plots *= std::max(1.0, std::ceil(box.size()[axis] / world.plot_side));
  require(plots <= most_plots, "world.plot_side = {} makes {} plots; raise it, or narrow {}", world.plot_side,
          plots, name);
}

void validate_feedback(const World& world) {
  for (const detail::ReadingSpec& reading : world.readings) {
    require(reading.observable < world.observables.size(),
            "make an observable before world.reading reads it");
    const detail::ObservableSpec& observable = world.observables[reading.observable];
    require(observable.type != detail::ObservableSpec::Type::histogram,
            "histogram '{}' cannot be read; observe a count, sum, min or max beside it", observable.name);
    require(reading.lag >= 1 && reading.lag <= longest_lag,
            "the lag of a reading of '{}' must be from 1 to {} steps, not {}: a step's observables are known "
            "only when it has ended",
            observable.name, longest_lag, reading.lag);
  }
  for (const Condition& condition : world.conditions) {
    require(!condition.comparisons.empty(), "world.when needs a comparison, such as radius > 300");
    for (const Condition::Comparison& comparison : condition.comparisons) {
      require(comparison.reading.index < world.readings.size(),
              "make a reading before world.when compares it");
      require(!std::isnan(comparison.number), "a condition compares with NaN, and could never hold");
    }
  }
  for (const detail::Addition& addition : world.additions) {
    validate_plots(world, addition.box, "the box of world.add_agents");
    require(addition.fill != nullptr, "world.add_agents needs a function that fills a plot");
  }
  for (const detail::GridChange& change : world.grid_changes) {
    require(change.grid < world.grids.size(), "make a grid before world.change_grid changes it");
    const std::string& name = world.grids[change.grid].name;
    validate_part(world, change.box, "the box of world.change_grid");
    require(voxels_changed(world, change).count() != 0,
            "the box of world.change_grid holds no centre of a voxel of '{}'; make it larger", name);
    require(change.new_value != nullptr, "world.change_grid needs a function that gives '{}' new values",
            name);
  }
  for (const detail::Hold& hold : world.holds) {
    const auto is_held = [&](const detail::SubstanceSpec& substance) {
      return substance.handle.index == hold.grid && substance.settings.fixed;
    };
    require(std::ranges::any_of(world.substances, is_held),
            "world.hold needs a substance that has been made, and has `fixed` voxels");
    require(hold.value != nullptr, "world.hold needs a value, or a function that gives one");
  }
}

void validate_pair_sum(const World& world, size_t index) {
  const detail::PairSumSpec& sum = world.pair_sums[index];
  require(std::isnormal(sum.quantum) && sum.quantum > 0, "pair sum {}: largest_term must be above 0", index);
  std::set<std::pair<uint32_t, uint32_t>> seen;
  for (const detail::PairTerm& term : sum.terms) {
    require(term.self_kind < world.kinds.size() && term.other_kind < world.kinds.size(),
            "pair sum {}: a term uses a kind that HALO_MODEL does not name", index);
    const double range = term.range_or(world.radius);
    require(range >= 0 && range <= world.radius,
            "pair sum {}: a term's range, {}, must be within world.radius = {}", index, range, world.radius);
    require(!term.in_contact || range > 0,
            "pair sum {}: in_contact_within needs a range above 0: give world.radius, or leave the term out",
            index);
    require(!term.gives_integers || sum.quantum <= 1,
            "pair sum {}: a term gives integers, which are exact only if largest_term is at most 2^30",
            index);
    for (const uint32_t kind : {term.self_kind, term.other_kind}) {
      const detail::Extents& own = kind == term.self_kind ? term.self_extents : term.other_extents;
      require(!term.in_contact || own || world.extents[kind],
              "pair sum {0}: a term is for agents in contact, so {1} needs a world.extent<{1}>(...)", index,
              world.kinds[kind].name);
      require(!term.in_contact || own || !world.extents[kind].replaces_another,
              "pair sum {}: {} has several extents, so declare each before the terms that are to use it",
              index, world.kinds[kind].name);
    }
    std::pair kinds{term.self_kind, term.other_kind};
    if (sum.antisymmetric && kinds.first > kinds.second) std::swap(kinds.first, kinds.second);
    require(seen.insert(kinds).second, "pair sum {} has two terms for {} and {}", index,
            world.kinds[kinds.first].name, world.kinds[kinds.second].name);
  }
}

void validate_observable(const detail::ObservableSpec& spec) {
  if (spec.type != detail::ObservableSpec::Type::histogram) return;
  require(spec.bins >= 1 && spec.bins <= most_bins, "histogram '{}' must have 1 to {} bins, not {}",
          spec.name, most_bins, spec.bins);
  require(spec.low < spec.high && std::isfinite(spec.high - spec.low),
          "histogram '{}' must run from a lower to a higher number, not from {} to {}", spec.name, spec.low,
          spec.high);
}

void validate_units(const World& world) {
  const Units& units = world.units;
  require(units.time_step > 0 && std::isfinite(units.time_step),
          "world.units.time_step must be above 0, not {}", units.time_step);
  require(units.time_step == 1 || !units.time.empty(),
          "world.units.time_step needs a unit, such as .time = \"min\"");
  std::set<std::string> known;
  for (const auto* records : {&world.kinds, &world.event_tables}) {
    for (const detail::Schema& record : *records) {
      for (const detail::Field& field : record.fields) known.insert(field.name);
    }
  }
  for (const GridSettings& grid : world.grids) known.insert(grid.name);
  for (const detail::ObservableSpec& observable : world.observables) known.insert(observable.name);
  require_unique_names(units.of, "quantity");
  for (const Units::Of& of : units.of) {
    require(known.contains(of.name),
            "world.units.of names '{}', which is no field, grid or observable; the model has {}", of.name,
            fmt::join(known, ", "));
  }
}

}  // namespace

void validate_world(const World& world) {
  validate_space(world);
  validate_fixed_point(world);
  validate_plots(world, world.populated, "world.populated");
  require(world.pair_sums.size() <= detail::max_pair_sums, "a model may have {} pair sums, not {}",
          detail::max_pair_sums, world.pair_sums.size());
  for (size_t index = 0; index < world.pair_sums.size(); ++index) validate_pair_sum(world, index);
  require(world.subpopulations.size() <= detail::max_subpopulations,
          "a model may have {} subpopulations, not {}", detail::max_subpopulations,
          world.subpopulations.size());
  for (const detail::SubpopulationSpec& subpopulation : world.subpopulations)
    require(subpopulation.kind < world.kinds.size(),
            "world.subpopulation names a kind that HALO_MODEL does not");
  for (const double length : world.longest_links)
    require(length > 0, "world.longest_link needs a length above 0, not {}", length);
  std::ranges::for_each(world.observables, validate_observable);
  require_unique_names(world.kinds, "kind");
  for (const detail::Schema& kind : world.kinds) require_unique_names(kind.fields, "field");
  require_unique_names(world.grids, "grid");
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) grid_rule(world, grid);
  substance_rules(world);
  require_unique_names(world.observables, "observable");
  require_unique_names(world.event_tables, "table");
  for (const detail::Schema& row : world.event_tables) require_unique_names(row.fields, "field");
  validate_feedback(world);
  validate_units(world);
}

void validate_parameters(const std::vector<detail::Parameter>& parameters) {
  require_unique_names(parameters, "parameter");
  for (const detail::Parameter& parameter : parameters) require_unique_names(parameter.columns, "column");
}

}  // namespace halo
