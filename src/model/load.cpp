#include "model/load.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <halo/detail/plugin.hpp>
#include <map>
#include <mutex>
#include <set>
#include <system_error>

#include "agents/float_mode.hpp"
#include "agents/model_output.hpp"
#include "base/checksum.hpp"
#include "model/files.hpp"
#include "model/parameters.hpp"
#include "model/validate.hpp"

namespace halo {
namespace {

void* open_library(const std::filesystem::path& path) {
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("the model's plug-in cannot be loaded: {}", dlerror()));
  if (!float_mode_is_default()) {
    throw BadInput(
        "the model's plug-in changes the processor's floating-point mode as it is loaded; "
        "if it was linked with -ffast-math, build it without");
  }
  return library;
}

/// The file is never closed: the loader knows a library by its path, so the number must not come again.
/// The path has the process's number, so that a debugger can open it too.
std::filesystem::path file_in_memory(ByteView bytes) {
  const int file = memfd_create("halo-model", MFD_CLOEXEC);
  if (file < 0) throw std::system_error(errno, std::generic_category(), "cannot hold the model in memory");
  std::filesystem::path path = std::filesystem::canonical("/proc/self/fd") / std::to_string(file);
  write_file(path, bytes);
  return path;
}

/// A plug-in keeps its messages' numbers in globals, and those may depend on its settings. So each
/// choice of settings gets a copy of the code. Copies stay loaded, since exceptions can outlive a model.
class Libraries {
 public:
  /// `origin` may be empty. Using it when possible lets debuggers and profilers find the symbols.
  void* get(ByteView plugin, const std::filesystem::path& origin, const Settings& settings) {
    void*& library = copies_[{checksum(plugin), settings}];
    if (library == nullptr) {
      const bool first_use = !origin.empty() && origins_.insert(origin).second;
      library = open_library(first_use ? origin : file_in_memory(plugin));
    }
    return library;
  }

 private:
  std::map<std::pair<uint64_t, Settings>, void*> copies_;
  std::set<std::filesystem::path> origins_;
};

std::unique_ptr<detail::Plugin> make_plugin(void* library) {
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
  const auto vectorises_loops = reinterpret_cast<bool (*)()>(dlsym(library, "halo_vectorises_loops"));
  if (plugin->skips_rounding() || (vectorises_loops != nullptr && vectorises_loops())) {
    throw BadInput(
        "the plug-in was built with a vectoriser, which gets some plain C++ wrong; "
        "build it with -fno-tree-vectorize -fno-tree-slp-vectorize");
  }
  return plugin;
}

std::set<uint32_t> unseen_kinds(void* library, const World& world) {
  const auto looks_at = reinterpret_cast<bool (*)(uint32_t)>(dlsym(library, "halo_looks_at"));
  std::set<uint32_t> unseen;
  for (uint32_t kind = 0; looks_at != nullptr && kind < world.kinds.size(); ++kind) {
    if (!looks_at(kind)) unseen.insert(kind);
  }
  for (const detail::PairSumSpec& sum : world.pair_sums) {
    for (const detail::PairTerm& term : sum.terms)
      unseen.erase(term.self_kind), unseen.erase(term.other_kind);
  }
  return unseen;
}

ModelPtr instantiate(void* library, const Settings& settings) {
  std::unique_ptr<detail::Plugin> rules = make_plugin(library);
  Parameters parameters;
  World world;
  try {
    rules->parameters(parameters);
    validate_parameters(parameters.list);
    apply_settings(settings, parameters.list);
    rules->setup(world);
    check_float_mode();
    validate_world(world);
  } catch (const std::exception& error) {
    throw BadInput(fmt::format("{}: {}", rules->name(), error.what()));
  }
  const Domain domain(world);
  const std::set<uint32_t> unseen = unseen_kinds(library, world);
  return std::make_shared<const Model>(Model{.rules = std::move(rules),
                                             .parameters = std::move(parameters.list),
                                             .world = std::move(world),
                                             .domain = domain,
                                             .unseen_kinds = unseen});
}

ModelPtr load(ByteView plugin, const std::filesystem::path& origin, const Settings& settings) {
  static std::mutex mutex;
  static Libraries libraries;
  const std::lock_guard lock(mutex);
  const ModelSetup setup;
  const FloatModeGuard float_mode;
  return instantiate(libraries.get(plugin, origin, settings), settings);
}

}  // namespace

ModelPtr load_model(const std::filesystem::path& plugin, const Settings& settings) {
  const Bytes bytes = read_file(plugin);
  return load(bytes, std::filesystem::canonical(plugin), settings);
}

ModelPtr load_model(ByteView plugin, const Settings& settings) { return load(plugin, {}, settings); }

}  // namespace halo
