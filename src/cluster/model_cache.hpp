// The model that a node has loaded, and how its last attempt to load one went.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "cluster/record.hpp"
#include "cluster/wire.pb.h"
#include "platform/loop.hpp"

namespace halo {

/// Throws BadInput or Corrupt.
using ModelLoader = std::function<ModelPtr(ByteView plugin, const Settings& settings)>;

/// A call of the loader, which runs the model's `parameters` and `setup`.
struct ModelLoad {
  uint64_t run = 0;  ///< 0 if the call has ended
  Duration rule_timeout{};
};

/// Is told before and after each. Before, it may throw BadInput, and the load then fails for that reason.
using LoadWatcher = std::function<void(const ModelLoad&)>;

Duration rule_timeout_of(const RunDefinition& definition);

/// Holds the model of the latest run.
class ModelCache {
 public:
  explicit ModelCache(ModelLoader loader, LoadWatcher watcher = {})
      : loader_(std::move(loader)), watcher_(std::move(watcher)) {}

  /// 0 if there is none.
  uint64_t run() const { return run_; }
  const ModelPtr& model() const { return model_; }
  const std::string& plugin() const { return plugin_; }

  /// Returns false, and keeps the model that it had, if this node cannot load the new one.
  bool load(uint64_t run, std::string_view plugin, const RunDefinition& definition);
  /// Finds out whether `load` would succeed. It is `load` if the trial asks for that, and `may_keep`.
  void try_out(const wire::LoadTrial& trial, bool may_keep);
  /// Of the last call of either.
  const wire::LoadResult& result() const { return result_; }

 private:
  ModelPtr attempt(uint64_t run, std::string_view plugin, const RunDefinition& definition);

  ModelLoader loader_;
  LoadWatcher watcher_;
  uint64_t run_ = 0;
  std::string plugin_;
  ModelPtr model_;
  wire::LoadResult result_;
};

}  // namespace halo
