#include "migrate/released_plugin.hpp"

#include <dlfcn.h>
#include <elfutils/libdwelf.h>
#include <fmt/format.h>

#include "agents/float_mode.hpp"
#include "agents/model_life.hpp"
#include "base/error.hpp"
#include "migrate/released_abi.hpp"
#include "model/library.hpp"
#include "model/parameters.hpp"

namespace halo::migrate {
namespace {

using released::Abi11;
using released::Abi4;

/// The linker's hash of each, as Debian 12's g++ builds it for x86-64 in any folder. Packaging keeps it.
constexpr std::pair<std::string_view, std::string_view> shipped_plugins[] = {
    // 02fc94b
    {"7ac0fba4bd358085e5131af0d7a49609b8057998", "clustering"},
    {"c68148586dc0b64dc674142e6648c4b20151e425", "cortex"},
    {"b3eaf75892123209ccfb07d722f3f95328a6018c", "epidemic"},
    {"73f3a8c232f284d2125c1a85eaae95904d6141aa", "jumpers"},
    {"796451a35e81e4176986c75427e13ebfbbd7dc44", "spheres"},
    {"cdc55846d671af01a099ec95bcc6c27617238eed", "tumour"},
    // 1c83617
    {"c69fbd63b8b9e6371158a690e2ea2ea1cbcae959", "clustering"},
    {"40649a43492133f77eb4201890dde03feb220f38", "cortex"},
    {"ed001fd2d2dee53239c9e83bee643c6c72029c32", "epidemic"},
    {"0e995837999f40914fb986c99cdd75383ed3deb8", "jumpers"},
    {"1b05d9a104d626c539885a83529622653d5eeb75", "monolayer"},
    {"7aa31e91ee8e86e7817b9727134f2e737dae57a9", "network"},
    {"5bb565f3da2c1c29e3255b2e97c5c22e6ee7b19c", "spheres"},
    {"9799a8d388429e4c577dc2e0a1c42e64d051aa65", "spheroid"},
    {"d8afa45c955a05947eebca53673aaf3e6e1c721d", "tumour"},
    // ae355da
    {"1ba6541d1402d389bdf2888a7490c4c3194a87ae", "clustering"},
    {"9e955cba28e538b17775a430311f936a75c5ae66", "cortex"},
    {"914d8beba72c6c5c103061d23abbdddde0ab29ad", "epidemic"},
    {"59267341eac5a0a4f92f92b0a9a0b7d2772774fa", "jumpers"},
    {"ae7b8280718aac885c0b36bbf2c09ca8e7a1379b", "monolayer"},
    {"6df22de071672674fb8b3e6a9180c401343c3a94", "network"},
    {"4a2829c5c6cc19712e1b23ed47ba39cae6e602c6", "spheres"},
    {"cccd4e3f3566692353f92bcbeb7011315fd1baaf", "spheroid"},
    {"fea2f9d9e3a5799a85c3fbb72fd32835d65931c8", "tumour"}};

/// In hexadecimal. Empty if there is none.
std::string build_id_of(ByteView plugin) {
  elf_version(EV_CURRENT);
  Bytes image(plugin);
  const std::unique_ptr<Elf, decltype(&elf_end)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  const void* id = nullptr;
  const ssize_t length = elf ? dwelf_elf_gnu_build_id(elf.get(), &id) : 0;
  if (length <= 0) return "";
  return fmt::format("{:02x}", fmt::join(std::span(static_cast<const uint8_t*>(id), length), ""));
}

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
  std::optional<Library> library;
  return schema_in_library([&] { return library.emplace(plugin).handle(); }, settings);
}

ReleasedSchema schema_in_library(const std::function<void*()>& load, const Settings& settings) {
  const ModelSetup setup;
  const FloatModeGuard float_mode;
  void* const library = load();
  const auto stamp = reinterpret_cast<uint32_t (*)()>(dlsym(library, "halo_abi_version"));
  void* const make = dlsym(library, "halo_make_plugin");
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
  const std::string id = build_id_of(plugin);
  for (const auto& [known, name] : shipped_plugins) {
    if (id == known) return std::string(name);
  }
  return "";
}

}  // namespace halo::migrate
