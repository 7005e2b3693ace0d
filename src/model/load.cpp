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
#include "model/lane_width.hpp"
#include "model/library.hpp"
#include "model/parameters.hpp"
#include "model/static_trial.hpp"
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

/// A model may keep references to what `parameters` and `setup` are given, so those are never moved.
struct ModelState {
  Parameters parameters;
  Model model{.domain = Domain(World())};
};

void set_up(ModelState& state, const Settings& settings, const Datasets& datasets) {
  auto& [parameters, model] = state;
  model.rules->parameters(parameters);
  validate_parameters(parameters.list);
  const BoundDatasets bound = apply_settings(settings, parameters.list, datasets);
  model.datasets = bound.datasets;
  model.images = bound.images;
  model.parameters = parameters.list;
  model.rules->setup(model.world);
  bound.place_images(model.world);
  check_float_mode();
  validate_world(model.world);
  for (detail::PairSumSpec& sum : model.world.pair_sums)
    std::erase_if(sum.terms, [](const detail::PairTerm& term) { return term.range == 0; });
}

struct LoadedModel {
  LoadedModel(ByteView plugin, const Settings& settings, const Datasets& datasets) : library(plugin) {
    Model& model = state->model;
    model.rules = make_plugin(library.handle());
    const std::string name = model.rules->name();
    try {
      library.set_up([&] { set_up(*state, settings, datasets); });
      // Only read-only memory keeps a trace from leaving something behind.
      on_lanes::WhileFrozen while_frozen;
      if (!declares_shared_writes(plugin) && dlsym(library.handle(), single_steps_mark) == nullptr)
        while_frozen = std::bind_front(&Library::while_frozen, &library);
      model.rules = with_lanes(std::move(model.rules), model.world, while_frozen, model.off_lanes);
      // A trial would make the outside calls again.
      if (library.memory() != nullptr && !declares_outside_calls(plugin))
        model.rules = with_static_trials(std::move(model.rules), model.world, *library.memory());
      add_contact_tests(model.world);
    } catch (const UnknownParameter& error) {
      throw UnknownParameter(fmt::format("{}: {}", name, error.what()), error.key);
    } catch (const std::exception& error) {
      throw BadInput(fmt::format("{}: {}", name, error.what()));
    }
    model.domain = Domain(model.world);
    model.unseen_kinds = unseen_kinds(*model.rules, model.world);
    library.freeze();
  }
  LoadedModel(const LoadedModel&) = delete;
  ~LoadedModel() { library.thaw(); }

  Library library;
  std::unique_ptr<ModelState> state = library.make<ModelState>();
};

struct Unloader {
  LoadNumber setup_number;
  bool has_outside_calls;

  void operator()(const LoadedModel* model) const {
    const ModelTeardown teardown(setup_number);
    delete model;
  }
};

ModelPtr load(ByteView plugin, const Settings& settings, const Datasets& datasets) {
  const ModelSetup setup;
  const FloatModeGuard float_mode;
  const Unloader unloader{setup.number(), declares_outside_calls(plugin)};
  const std::shared_ptr<const LoadedModel> loaded(new LoadedModel(plugin, settings, datasets), unloader);
  return {loaded, &loaded->state->model};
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

bool may_keep_log(const ModelPtr& model) {
  const Unloader* const unloader = std::get_deleter<Unloader>(model);
  return unloader != nullptr && unloader->has_outside_calls;
}

}  // namespace halo
