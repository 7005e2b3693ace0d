#include "model/load.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <halo/detail/plugin.hpp>
#include <set>

#include "agents/float_mode.hpp"
#include "agents/model_life.hpp"
#include "lanes/with_lanes.hpp"
#include "model/contact.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"
#include "model/library.hpp"
#include "model/parameters.hpp"
#include "model/validate.hpp"

namespace halo {
namespace {

std::unique_ptr<detail::Plugin> make_plugin(void* library) {
  if (!float_mode_is_default()) {
    throw BadInput(
        "the model's plug-in changes the processor's floating-point mode as it is loaded; "
        "if it was linked with -ffast-math, build it without");
  }
  const auto version = reinterpret_cast<uint32_t (*)()>(dlsym(library, "halo_abi_version"));
  const auto make = reinterpret_cast<detail::Plugin* (*)()>(dlsym(library, "halo_make_plugin"));
  if (version == nullptr || make == nullptr) {
    throw BadInput("the plug-in holds no model: end its source with HALO_MODEL(YourModel, YourKinds...)");
  }
  if (version() != detail::abi_stamp) {
    throw BadInput("the plug-in was built for another version of halo; build it again from its source");
  }
  std::unique_ptr<detail::Plugin> plugin(make());
  if (plugin->fuses_multiply_add()) {
    throw BadInput("the plug-in fuses multiplications with additions; build it with -ffp-contract=off");
  }
  if (plugin->skips_rounding() || plugin->vectorises_loops()) {
    throw BadInput(
        "the plug-in was built with a vectoriser, which gets some plain C++ wrong; "
        "build it with -fno-tree-vectorize -fno-tree-slp-vectorize");
  }
  return plugin;
}

std::set<uint32_t> unseen_kinds(const detail::Plugin& rules, const World& world) {
  std::set<uint32_t> unseen;
  for (uint32_t kind = 0; kind < world.kinds.size(); ++kind) {
    if (!rules.looks_at(kind)) unseen.insert(kind);
  }
  for (const detail::PairSumSpec& sum : world.pair_sums) {
    for (const detail::PairTerm& term : sum.terms)
      unseen.erase(term.self_kind), unseen.erase(term.other_kind);
  }
  return unseen;
}

Model instantiate(void* library, const Settings& settings, const Datasets& datasets) {
  BoundDatasets bound;
  std::unique_ptr<detail::Plugin> rules = make_plugin(library);
  const std::string name = rules->name();
  Parameters parameters;
  World world;
  try {
    rules->parameters(parameters);
    validate_parameters(parameters.list);
    bound = apply_settings(settings, parameters.list, datasets);
    rules->setup(world);
    bound.place_images(world);
    check_float_mode();
    validate_world(world);
    rules = with_lanes(std::move(rules), world);
    add_contact_tests(world);
  } catch (const std::exception& error) {
    throw BadInput(fmt::format("{}: {}", name, error.what()));
  }
  const Domain domain(world);
  const std::set<uint32_t> unseen = unseen_kinds(*rules, world);
  return {.datasets = std::move(bound.datasets),
          .images = std::move(bound.images),
          .rules = std::move(rules),
          .parameters = std::move(parameters.list),
          .world = std::move(world),
          .domain = domain,
          .unseen_kinds = unseen};
}

struct LoadedModel {
  LoadedModel(ByteView plugin, const Settings& settings, const Datasets& datasets)
      : library(plugin), model(instantiate(library.handle(), settings, datasets)) {
    library.freeze();
  }
  LoadedModel(const LoadedModel&) = delete;
  ~LoadedModel() { library.thaw(); }

  Library library;
  Model model;
};

ModelPtr load(ByteView plugin, const Settings& settings, const Datasets& datasets) {
  const ModelSetup setup;
  const FloatModeGuard float_mode;
  const auto destroy = [number = setup.number()](const LoadedModel* model) {
    const ModelTeardown teardown(number);
    delete model;
  };
  const std::shared_ptr<const LoadedModel> loaded(new LoadedModel(plugin, settings, datasets), destroy);
  return {loaded, &loaded->model};
}

}  // namespace

ModelPtr load_model(const std::filesystem::path& plugin, const Settings& settings, const Datasets& datasets) {
  return load_model(ByteView(read_file(plugin)), settings, datasets);
}

ModelPtr load_model(ByteView plugin, const Settings& settings, const Datasets& datasets) {
  if (const auto description = description_in(plugin); description && !is_for_this_release(*description)) {
    throw BadInput(fmt::format(
        "the plug-in was built for halo {}: build it again from its source, as `halo resume` does for a run",
        description->release().version()));
  }
  try {
    refuse_outside_input(plugin);
    refuse_thread_locals(plugin);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("the model is refused, because {}", error.what()));
  }
  return load(plugin, settings, datasets_in(plugin, datasets));
}

}  // namespace halo
