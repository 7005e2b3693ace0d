// The model that a node has loaded, and how its last attempt to load one went.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata.hpp"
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

/// Runs `work` later, on any thread, and then `done` on the loop.
using LoadRunner = std::function<void(Loop::Task work, Loop::Task done)>;

/// Gives the plug-in, or else why it could not be fetched. It is asked for one at a time.
using PluginFetcher = std::function<void(const wire::StoredPlugin&,
                                         std::function<void(const std::string& failure, ByteView plugin)>)>;

/// Holds the model of the latest run. A `setup` may take minutes, so loads run beside the loop, one at a
/// time and in order. The loader and the watcher are called there. `load` and `try_out` are for the node's
/// loop only, and any thread may call the rest.
class ModelCache {
 public:
  /// Is given the model, or null if this node cannot load it. `result` is then of this load.
  using Done = std::function<void(const ModelPtr&)>;

  explicit ModelCache(ModelLoader loader, LoadWatcher watcher = {}, LoadRunner runner = {},
                      PluginFetcher fetcher = {})
      : loader_(std::move(loader)),
        watcher_(std::move(watcher)),
        runner_(std::move(runner)),
        fetcher_(std::move(fetcher)) {}

  /// 0 if there is none.
  uint64_t run() const { return locked(run_); }
  ModelPtr model() const { return locked(model_); }
  /// Empty unless that run's model is the one held, which may change between two calls of another thread.
  std::shared_ptr<const std::string> plugin_of(uint64_t run) const;

  /// Returns whether that run's model is the one held. From now on no load of another run replaces the model,
  /// not even one that is under way, until that run is chosen.
  bool choose(uint64_t run);
  /// Call it if `choose` has returned false. A failure leaves the model that was held. An empty `plugin` is
  /// fetched from `stored`.
  void load(uint64_t run, std::string_view plugin, const RunDefinition& definition, Done done,
            const wire::StoredPlugin& stored = {});
  /// Finds out whether `load` would succeed. Chooses the run if the trial asks for that, and `may_keep`.
  /// If its model is the one held, calls `done` at once.
  void try_out(const wire::LoadTrial& trial, bool may_keep, Loop::Task done);
  /// Of the last load or trial that has ended.
  wire::LoadResult result() const { return locked(result_); }
  /// The run whose load is under way, or 0.
  uint64_t loading_run() const { return locked(loading_run_); }
  /// Whether the load of the chosen run waits for that of another.
  bool is_held_up() const;

 private:
  /// One call of the loader, for all who ask for the run before it has ended.
  struct Request {
    uint64_t run = 0;
    std::string plugin;
    wire::StoredPlugin stored;  ///< until that is fetched
    RunDefinition definition;
    uint64_t trial = 0;
    std::vector<Done> waiting;
  };

  template <class Value>
  Value locked(const Value& member) const {
    const std::scoped_lock lock(mutex_);
    return member;
  }

  Request& request(uint64_t run, std::string_view plugin, const wire::StoredPlugin& stored,
                   const RunDefinition& definition);
  void begin_first();
  void end_first(ModelPtr model, const std::string& failure);

  ModelLoader loader_;
  LoadWatcher watcher_;
  LoadRunner runner_;
  PluginFetcher fetcher_;
  mutable std::mutex mutex_;  ///< for the next six, of which other threads change only the first
  uint64_t chosen_run_ = 0;
  uint64_t loading_run_ = 0;
  uint64_t run_ = 0;
  std::shared_ptr<const std::string> plugin_ = std::make_shared<std::string>();
  ModelPtr model_;
  wire::LoadResult result_;
  std::deque<Request> requests_;  ///< the first is under way
  Lifetime lifetime_;
};

}  // namespace halo
