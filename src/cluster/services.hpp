// What the parts of one node share, in both of its roles.
#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <string>
#include <string_view>

#include "checkpoint/vault.hpp"
#include "cluster/record.hpp"
#include "cluster/wire.hpp"
#include "keeper/known_cluster.hpp"

namespace halo {

/// Throws BadInput or Corrupt.
using ModelLoader = std::function<ModelPtr(ByteView plugin, const Settings& settings)>;

/// Holds the model of the latest run.
class ModelCache {
 public:
  explicit ModelCache(ModelLoader loader) : loader_(std::move(loader)) {}

  /// 0 if there is none.
  uint64_t run() const { return run_; }
  const ModelPtr& model() const { return model_; }
  const std::string& plugin() const { return plugin_; }

  /// Throws what the loader throws.
  void load(uint64_t run, std::string_view plugin, const RunDefinition& definition) {
    model_ = loader_(view_of(plugin), settings_of(definition));
    plugin_ = plugin;
    run_ = run;
  }

 private:
  ModelLoader loader_;
  uint64_t run_ = 0;
  std::string plugin_;
  ModelPtr model_;
};

struct Services {
  std::string name;  ///< the node's
  Loop& loop;
  Network& network;
  Vault& vault;
  ModelCache& models;
  const std::string& store_trouble;  ///< why the keepers have no usable store, if they have none
  KnownCluster known = {};

  /// Every answer tells the client where the cluster is to be found.
  void answer(const Address& client, wire::Response response) const {
    response.set_founded(known.founded);
    response.mutable_witnesses()->Assign(known.witnesses.begin(), known.witnesses.end());
    wire::send(network, client, std::move(response));
  }

  template <class... Arguments>
  void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!spdlog::should_log(spdlog::level::info)) return;
    spdlog::info("{}: {}", name, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace halo
