#include "migrate/released_plugin.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include "agents/float_mode.hpp"
#include "agents/model_life.hpp"
#include "base/error.hpp"
#include "checkpoint/manifest.hpp"
#include "migrate/released_abi.hpp"
#include "model/library.hpp"
#include "model/parameters.hpp"

namespace halo::migrate {
namespace {

using released::Abi11;
using released::Abi4;

/// The start of the SHA-256 of each, as Debian 12's g++ builds it for x86-64 in any folder.
constexpr std::pair<std::string_view, std::string_view> shipped_plugins[] = {
    // 02fc94b
    {"4553476def969faaadfe5543", "clustering"},
    {"abb93dc79f55971525450f97", "cortex"},
    {"ee4e404a76dc90c5f4c7b742", "epidemic"},
    {"282d56d47a2e227db94a5fda", "jumpers"},
    {"26f0425384fc7777307ab57d", "spheres"},
    {"73bc32e62bcdd0768a7c66fd", "tumour"},
    // 1c83617
    {"b1b124adf18e207479892a04", "clustering"},
    {"16dc806ab9d922ce0bf86501", "cortex"},
    {"02fb0bee358ae7fb22c786c2", "epidemic"},
    {"eb4746abd38950b03cf72775", "jumpers"},
    {"fa287e9159321a801d5ff6a5", "monolayer"},
    {"a10b2e4bafda7e4d98326ac0", "network"},
    {"322a3646a52bf1e6f2cdf836", "spheres"},
    {"3dcb1c5330f10e5827ba9c2d", "spheroid"},
    {"fa2591e352866ab7e6e0a168", "tumour"},
    // ae355da
    {"82d5c8e3f1fda3d0907f54ed", "clustering"},
    {"95360274483f63dd6d258806", "cortex"},
    {"df4054c8000e7b224d9cfc3c", "epidemic"},
    {"4ad049fe3040874906db02ec", "jumpers"},
    {"79b21e5a53368781be757c8b", "monolayer"},
    {"22d535235023af7606a9e884", "network"},
    {"3c4b3d5aa551629096deaf6a", "spheres"},
    {"b3826999f5674d2c92576693", "spheroid"},
    {"ab57d145e2f8c88602c5dffc", "tumour"}};

void write(const released::Vector& vector, stored::Vector& out) {
  out.set_x(vector[0]);
  out.set_y(vector[1]);
  out.set_z(vector[2]);
}

void write(const released::Box& box, stored::Box& out) {
  write(box.low, *out.mutable_low());
  write(box.high, *out.mutable_high());
}

void write(const released::Space& space, stored::Schema& out) {
  write(space.size, *out.mutable_size());
  for (const uint8_t wall : space.walls) out.add_walls(static_cast<stored::Schema::Wall>(wall));
  out.set_radius(space.radius);
  out.set_longest_move(space.longest_move);
  out.set_fixed_point_bits(space.fixed_point_bits);
  write(space.populated, *out.mutable_populated());
  out.set_plot_side(space.plot_side);
}

template <class Field>
void write(const released::Struct<Field>& layout, stored::Struct& out, std::vector<std::string>& bit_fields) {
  out.set_name(layout.name);
  out.set_bytes(layout.bytes);
  out.set_visible_bytes(layout.visible_bytes);
  uint32_t visible_end = 0;
  for (const Field& field : layout.fields) {
    if (uint64_t{field.offset} + field.bytes > layout.bytes) {
      bit_fields.push_back(fmt::format("'{}' of {}", field.name, layout.name));
      continue;
    }
    stored::Struct::Field& added = *out.add_fields();
    added.set_name(field.name);
    added.set_scalar(static_cast<stored::Struct::Scalar>(field.scalar));
    added.set_offset(field.offset);
    added.set_bytes(field.bytes);
    added.set_count(field.count);
    added.set_vector(field.vector);
    added.set_visible(field.visible);
    if constexpr (std::is_same_v<Field, Abi11::Field>) {
      added.set_visible_offset(field.visible_offset);
    } else if (field.visible) {  // ABI 4 does not say, but its visible struct has them in this order
      const uint32_t alignment = std::min(field.bytes / field.count, 8U);
      added.set_visible_offset((visible_end + alignment - 1) / alignment * alignment);
      visible_end = added.visible_offset() + field.bytes;
    }
  }
}

void write(const Abi4::Grid& grid, stored::Grid& out) {
  out.set_name(grid.name);
  for (const int voxels : grid.voxels) out.add_voxels(voxels);
  for (const uint8_t wall : grid.walls) out.add_walls(static_cast<stored::Grid::Wall>(wall));
}

void write(const Abi11::Grid& grid, stored::Grid& out) { write(grid.settings, out); }

void write(const released::Observable& observable, stored::Observable& out) {
  out.set_name(observable.name);
  out.set_type(static_cast<stored::Observable::Type>(observable.type));
  out.set_low(observable.low);
  out.set_high(observable.high);
  out.set_bins(observable.bins);
}

void write(const Abi11::Trigger& trigger, stored::Trigger& out) {
  if (trigger.condition != released::unlisted) out.set_condition(trigger.condition);
  out.set_delay(trigger.delay);
  out.set_period(trigger.period);
  out.set_times(trigger.times);
}

void write_what_abi11_added(const Abi11::World& world, stored::Schema& out) {
  for (const Abi11::Substance& substance : world.substances) {
    stored::Substance& added = *out.add_substances();
    added.set_grid(substance.handle.grid);
    if (substance.metered) added.set_mean_grid(substance.handle.mean_grid);
    added.set_every(substance.handle.every);
  }
  for (const Abi11::Reading& reading : world.readings) {
    stored::Reading& added = *out.add_readings();
    added.set_observable(reading.observable);
    added.set_lag(reading.lag);
    added.set_at_first(reading.at_first);
  }
  for (const std::vector<Abi11::Comparison>& condition : world.conditions) {
    stored::Condition& all = *out.add_conditions();
    for (const Abi11::Comparison& comparison : condition) {
      stored::Condition::Comparison& added = *all.add_comparisons();
      added.set_reading(comparison.reading);
      added.set_relation(static_cast<stored::Condition::Relation>(comparison.relation));
      added.set_number(comparison.number);
    }
  }
  const auto write_treatment = [](const auto& treatment, stored::Treatment* added) {
    write(treatment.trigger, *added->mutable_trigger());
    write(treatment.box, *added->mutable_box());
    return added;
  };
  for (const Abi11::Addition& addition : world.additions) write_treatment(addition, out.add_additions());
  for (const Abi11::GridChange& change : world.grid_changes)
    write_treatment(change, out.add_grid_changes())->set_grid(change.grid);
  for (const Abi11::Trigger& ending : world.endings) write(ending, *out.add_endings());
  for (const Abi11::LongMove& move : world.long_moves) {
    stored::LongMove& added = *out.add_long_moves();
    added.set_kind(move.kind);
    added.set_distance(move.distance);
    write(move.trigger, *added.mutable_trigger());
  }
}

void apply(const Settings& settings, const std::vector<released::Parameter>& declared, stored::Schema& out) {
  using Type = detail::Parameter::Type;
  constexpr std::array types = {Type::real, Type::integer, Type::flag, Type::choice};
  std::vector<detail::Parameter> parameters;
  parameters.reserve(declared.size());
  for (const released::Parameter& parameter : declared) {
    parameters.push_back({.name = parameter.name,
                          .type = types.at(parameter.type),
                          .range = {parameter.lowest, parameter.highest},
                          .choices = parameter.choices,
                          .value = parameter.value,
                          .assign = parameter.assign});
  }
  apply_settings(settings, parameters);
  for (const detail::Parameter& parameter : parameters) {
    stored::Parameter& added = *out.add_parameters();
    added.set_name(parameter.name);
    added.set_value(value_text(parameter));
  }
}

// The sanitizer would object that the plug-in's class does not derive from the frozen one.
template <class Abi>
__attribute__((no_sanitize("undefined"))) ReleasedSchema read_schema(void* make, const Settings& settings) {
  ReleasedSchema result{.abi_stamp = Abi::stamp};
  stored::Schema& out = result.schema;
  auto* const plugin = reinterpret_cast<typename Abi::Plugin* (*)()>(make)();
  {
    std::vector<released::Parameter> parameters;
    plugin->parameters(parameters);
    apply(settings, parameters, out);
    typename Abi::World world;
    plugin->setup(world);
    write(world.space, out);
    for (const auto& kind : world.kinds) write(kind, *out.add_kinds(), result.bit_fields);
    for (const auto& message : world.messages) write(message, *out.add_messages(), result.bit_fields);
    for (const auto& grid : world.grids) write(grid, *out.add_grids());
    for (const auto& observable : world.observables) write(observable, *out.add_observables());
    if constexpr (std::is_same_v<Abi, Abi11>) write_what_abi11_added(world, out);
  }
  delete plugin;
  return result;
}

}  // namespace

ReleasedSchema read_released_schema(ByteView plugin, const Settings& settings) {
  const ModelSetup setup;
  const FloatModeGuard float_mode;
  const Library library(plugin);
  const auto stamp = reinterpret_cast<uint32_t (*)()>(dlsym(library.handle(), "halo_abi_version"));
  void* const make = dlsym(library.handle(), "halo_make_plugin");
  try {
    if (stamp != nullptr && make != nullptr && stamp() == Abi4::stamp)
      return read_schema<Abi4>(make, settings);
    if (stamp != nullptr && make != nullptr && stamp() == Abi11::stamp)
      return read_schema<Abi11>(make, settings);
  } catch (const std::exception& error) {
    throw BadInput(fmt::format("the model's setup fails: {}", error.what()));
  }
  throw BadInput("the model's plug-in is of no released version of halo");
}

std::string shipped_name_of(ByteView plugin) {
  const std::string hash = sha256_hex(plugin);
  for (const auto& [start, name] : shipped_plugins) {
    if (hash.starts_with(start)) return std::string(name);
  }
  return "";
}

}  // namespace halo::migrate
