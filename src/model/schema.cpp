#include "model/schema.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "model/parameters.hpp"

namespace halo {
namespace {

using detail::Scalar;
using ObservableType = detail::ObservableSpec::Type;
using Relation = Condition::Comparison::Is;

// Each lists an enum's values in the order of their stored numbers, so that the enum itself is free to
// change.
constexpr std::array scalars = {Scalar::boolean, Scalar::i8,  Scalar::i16, Scalar::i32,
                                Scalar::i64,     Scalar::u8,  Scalar::u16, Scalar::u32,
                                Scalar::u64,     Scalar::f32, Scalar::f64, Scalar::id};
constexpr std::array<uint64_t, scalars.size()> scalar_bytes = {1, 1, 2, 4, 8, 1, 2, 4, 8, 4, 8, 16};
constexpr std::array walls = {Wall::closed, Wall::absorbing, Wall::periodic};
constexpr std::array grid_walls = {GridWall::no_flux, GridWall::fixed, GridWall::periodic};
constexpr std::array observable_types = {ObservableType::count, ObservableType::sum, ObservableType::min,
                                         ObservableType::max, ObservableType::histogram};
constexpr std::array relations = {Relation::below, Relation::at_most, Relation::at_least, Relation::above};

void require(bool holds) {
  if (!holds) throw Corrupt("the run's schema is damaged, or is of a later version of halo");
}

template <class Stored>
Stored number_of(const auto& values, auto value) {
  const auto found = std::ranges::find(values, value);
  HALO_CHECK(found != values.end());
  return static_cast<Stored>(found - values.begin());
}

auto value_of(const auto& values, int number) {
  require(number >= 0 && number < std::ssize(values));
  return values[number];
}

uint32_t index_in(const auto& items, uint32_t index) {
  require(index < items.size());
  return index;
}

void write(const Vec3& vector, stored::Vector& out) {
  out.set_x(vector.x);
  out.set_y(vector.y);
  out.set_z(vector.z);
}

Vec3 read(const stored::Vector& vector) { return {vector.x(), vector.y(), vector.z()}; }

void write(const Box& box, stored::Box& out) {
  write(box.low, *out.mutable_low());
  write(box.high, *out.mutable_high());
}

Box read(const stored::Box& box) { return {read(box.low()), read(box.high())}; }

void write(const Trigger& trigger, stored::Trigger& out) {
  if (trigger.condition != detail::unlisted) out.set_condition(trigger.condition);
  out.set_delay(trigger.delay);
  out.set_period(trigger.period);
  out.set_times(trigger.times);
}

Trigger read(const stored::Trigger& trigger, const World& world) {
  require(trigger.period() != 0);
  return {.condition =
              trigger.has_condition() ? index_in(world.conditions, trigger.condition()) : detail::unlisted,
          .delay = trigger.delay(),
          .period = trigger.period(),
          .times = trigger.times()};
}

void write(const Schema& schema, stored::Struct& out) {
  out.set_name(schema.name);
  out.set_bytes(schema.bytes);
  out.set_visible_bytes(schema.visible_bytes);
  for (const detail::Field& field : schema.fields) {
    stored::Struct::Field& added = *out.add_fields();
    added.set_name(field.name);
    added.set_scalar(number_of<stored::Struct::Scalar>(scalars, field.scalar));
    added.set_offset(field.offset);
    added.set_bytes(field.bytes);
    added.set_count(field.count);
    added.set_vector(field.vector);
    added.set_visible(field.visible);
    added.set_visible_offset(field.visible_offset);
    for (const std::string& name : field.value_names) added.add_value_names(name);
  }
}

Schema read(const stored::Struct& layout) {
  require(layout.bytes() != 0);
  Schema schema{.name = layout.name(), .bytes = layout.bytes(), .visible_bytes = layout.visible_bytes()};
  for (const stored::Struct::Field& field : layout.fields()) {
    const uint64_t bytes = field.count() * value_of(scalar_bytes, field.scalar());
    require(bytes != 0 && bytes == field.bytes() && field.offset() + bytes <= layout.bytes());
    require(!field.visible() || field.visible_offset() + bytes <= layout.visible_bytes());
    require(!field.vector() || field.count() % 3 == 0);
    schema.fields.push_back({.name = field.name(),
                             .scalar = value_of(scalars, field.scalar()),
                             .offset = field.offset(),
                             .bytes = field.bytes(),
                             .count = field.count(),
                             .vector = field.vector(),
                             .visible = field.visible(),
                             .visible_offset = field.visible_offset(),
                             .value_names = {field.value_names().begin(), field.value_names().end()}});
  }
  return schema;
}

void write_space(const World& world, stored::Schema& out) {
  write(world.size, *out.mutable_size());
  for (const Wall wall : world.walls) out.add_walls(number_of<stored::Schema::Wall>(walls, wall));
  out.set_radius(world.radius);
  out.set_longest_move(world.longest_move);
  out.set_fixed_point_bits(world.fixed_point_bits);
  write(world.populated, *out.mutable_populated());
  out.set_plot_side(world.plot_side);
}

void read_space(const stored::Schema& schema, World& world) {
  require(schema.walls_size() == 3 && schema.radius() > 0 && schema.plot_side() > 0);
  require(schema.fixed_point_bits() >= 0 && schema.fixed_point_bits() <= 64);
  world.size = read(schema.size());
  for (int axis = 0; axis < 3; ++axis) {
    require(std::isfinite(world.size[axis]) && world.size[axis] >= 0);
    world.walls[axis] = value_of(walls, schema.walls(axis));
  }
  world.radius = schema.radius();
  world.longest_move = schema.longest_move();
  world.fixed_point_bits = schema.fixed_point_bits();
  world.populated = read(schema.populated());
  world.plot_side = schema.plot_side();
}

void write_units(const Units& units, stored::Schema& schema) {
  if (units.length.empty() && units.time.empty() && units.of.empty()) return;
  stored::Units& out = *schema.mutable_units();
  out.set_length(units.length);
  out.set_time(units.time);
  out.set_time_step(units.time_step);
  for (const auto& [name, unit] : units.of) {
    stored::Units::Of& added = *out.add_of();
    added.set_name(name);
    added.set_unit(unit);
  }
}

void read_units(const stored::Schema& schema, Units& units) {
  if (!schema.has_units()) return;
  units = {.length = schema.units().length(),
           .time = schema.units().time(),
           .time_step = schema.units().time_step()};
  for (const stored::Units::Of& of : schema.units().of()) units.of.push_back({of.name(), of.unit()});
}

void write_grids(const World& world, stored::Schema& out) {
  for (const GridSettings& grid : world.grids) {
    stored::Grid& added = *out.add_grids();
    added.set_name(grid.name);
    for (const int voxels : grid.voxels) added.add_voxels(voxels);
    for (const GridWall wall : grid.walls) added.add_walls(number_of<stored::Grid::Wall>(grid_walls, wall));
  }
  for (const detail::SubstanceSpec& substance : world.substances) {
    stored::Substance& added = *out.add_substances();
    added.set_grid(substance.handle.index);
    if (substance.settings.metered) added.set_mean_grid(substance.handle.mean);
    added.set_every(substance.handle.every);
  }
}

void read_grids(const stored::Schema& schema, World& world) {
  for (const stored::Grid& grid : schema.grids()) {
    require(grid.voxels_size() == 3 && grid.walls_size() == 3);
    GridSettings& added = world.grids.emplace_back();
    added.name = grid.name();
    for (int axis = 0; axis < 3; ++axis) {
      require(grid.voxels(axis) >= 1 && grid.voxels(axis) <= 1 << 20);
      added.voxels[axis] = grid.voxels(axis);
      added.walls[axis] = value_of(grid_walls, grid.walls(axis));
    }
  }
  for (const stored::Substance& substance : schema.substances()) {
    const GridSettings& grid = world.grids[index_in(world.grids, substance.grid())];
    const bool metered = substance.has_mean_grid();
    world.substances.push_back(
        {.settings = {.name = grid.name,
                      .voxels = grid.voxels,
                      .every = static_cast<int>(substance.every()),
                      .walls = grid.walls,
                      .metered = metered},
         .handle = {.index = substance.grid(),
                    .mean = metered ? index_in(world.grids, substance.mean_grid()) : detail::unlisted,
                    .every = substance.every()}});
  }
}

void write_observables(const World& world, stored::Schema& out) {
  for (const detail::ObservableSpec& observable : world.observables) {
    stored::Observable& added = *out.add_observables();
    added.set_name(observable.name);
    added.set_type(number_of<stored::Observable::Type>(observable_types, observable.type));
    added.set_low(observable.low);
    added.set_high(observable.high);
    added.set_bins(observable.bins);
  }
  for (const detail::ReadingSpec& reading : world.readings) {
    stored::Reading& added = *out.add_readings();
    added.set_observable(reading.observable);
    added.set_lag(reading.lag);
    added.set_at_first(reading.at_first);
  }
  for (const Condition& condition : world.conditions) {
    stored::Condition& all = *out.add_conditions();
    for (const Condition::Comparison& comparison : condition.comparisons) {
      stored::Condition::Comparison& added = *all.add_comparisons();
      added.set_reading(comparison.reading.index);
      added.set_relation(number_of<stored::Condition::Relation>(relations, comparison.is));
      added.set_number(comparison.number);
    }
  }
}

void read_observables(const stored::Schema& schema, World& world) {
  for (const stored::Observable& observable : schema.observables()) {
    require(observable.bins() >= 0);
    world.observables.push_back({.name = observable.name(),
                                 .type = value_of(observable_types, observable.type()),
                                 .low = observable.low(),
                                 .high = observable.high(),
                                 .bins = observable.bins()});
  }
  for (const stored::Reading& reading : schema.readings()) {
    world.readings.push_back({.observable = index_in(world.observables, reading.observable()),
                              .lag = reading.lag(),
                              .at_first = reading.at_first()});
  }
  for (const stored::Condition& condition : schema.conditions()) {
    Condition& all = world.conditions.emplace_back();
    for (const stored::Condition::Comparison& comparison : condition.comparisons()) {
      all.comparisons.push_back({.reading = {index_in(world.readings, comparison.reading())},
                                 .is = value_of(relations, comparison.relation()),
                                 .number = comparison.number()});
    }
  }
}

void write_triggers(const World& world, stored::Schema& out) {
  const auto write_treatment = [](const auto& treatment, stored::Treatment* added) {
    write(treatment.trigger, *added->mutable_trigger());
    write(treatment.box, *added->mutable_box());
    return added;
  };
  for (const detail::Addition& addition : world.additions) write_treatment(addition, out.add_additions());
  for (const detail::GridChange& change : world.grid_changes)
    write_treatment(change, out.add_grid_changes())->set_grid(change.grid);
  for (const detail::Hold& hold : world.holds) {
    stored::Treatment& added = *out.add_holds();
    write(hold.trigger, *added.mutable_trigger());
    added.set_grid(hold.grid);
  }
  for (const Trigger& ending : world.endings) write(ending, *out.add_endings());
  for (const detail::LongMove& move : world.long_moves) {
    stored::LongMove& added = *out.add_long_moves();
    added.set_kind(move.kind);
    added.set_distance(move.distance);
    write(move.trigger, *added.mutable_trigger());
  }
}

void read_triggers(const stored::Schema& schema, World& world) {
  for (const stored::Treatment& addition : schema.additions())
    world.additions.push_back({.trigger = read(addition.trigger(), world), .box = read(addition.box())});
  for (const stored::Treatment& change : schema.grid_changes()) {
    world.grid_changes.push_back({.trigger = read(change.trigger(), world),
                                  .grid = index_in(world.grids, change.grid()),
                                  .box = read(change.box())});
  }
  for (const stored::Treatment& hold : schema.holds())
    world.holds.push_back(
        {.trigger = read(hold.trigger(), world), .grid = index_in(world.grids, hold.grid())});
  for (const stored::Trigger& ending : schema.endings()) world.endings.push_back(read(ending, world));
  for (const stored::LongMove& move : schema.long_moves()) {
    world.long_moves.push_back({.kind = index_in(world.kinds, move.kind()),
                                .distance = move.distance(),
                                .trigger = read(move.trigger(), world)});
  }
}

}  // namespace

stored::Schema schema_of(const Model& model) {
  const World& world = model.world;
  stored::Schema schema;
  write_space(world, schema);
  write_units(world.units, schema);
  for (const Schema& kind : world.kinds) write(kind, *schema.add_kinds());
  for (const Schema& message : world.messages) write(message, *schema.add_messages());
  for (const Schema& row : world.event_tables) write(row, *schema.add_event_tables());
  write_grids(world, schema);
  write_observables(world, schema);
  write_triggers(world, schema);
  for (const detail::Parameter& parameter : model.parameters) {
    stored::Parameter& added = *schema.add_parameters();
    added.set_name(parameter.name);
    added.set_value(value_text(parameter));
    if (const auto rows = checksum_of_rows(parameter, model.datasets)) added.set_rows_checksum(*rows);
  }
  return schema;
}

ModelPtr model_to_read(const stored::Schema& schema) {
  World world;
  read_space(schema, world);
  read_units(schema, world.units);
  for (const stored::Struct& kind : schema.kinds()) world.kinds.push_back(read(kind));
  for (const stored::Struct& message : schema.messages()) world.messages.push_back(read(message));
  for (const stored::Struct& row : schema.event_tables()) world.event_tables.push_back(read(row));
  read_grids(schema, world);
  read_observables(schema, world);
  read_triggers(schema, world);
  const Domain domain(world);
  return std::make_shared<const Model>(Model{.world = std::move(world), .domain = domain});
}

}  // namespace halo
