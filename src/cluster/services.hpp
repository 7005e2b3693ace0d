// What the parts of one node share, in both of its roles.
#pragma once

#include <spdlog/spdlog.h>

#include <random>
#include <string>

#include "checkpoint/checkpoint_store.hpp"
#include "cluster/model_cache.hpp"
#include "cluster/wire.hpp"
#include "keeper/known_cluster.hpp"
#include "platform/side_loop.hpp"

namespace halo {

/// Takes a coordinator's orders to the checkpoint store, which is on the node's loop.
struct StoreOrders {
  /// Is given the order's lifetime at once. What it returns is called on the node's loop.
  using Start = std::function<std::function<CheckpointStore::JobPtr()>(const Lifetime&)>;

  virtual ~StoreOrders() = default;
  virtual CheckpointStore::JobPtr place(Start start) = 0;
  virtual SideLoop& side_loop() = 0;
};

struct Services {
  std::string name;  ///< the node's
  Loop& loop;
  Network& network;
  CheckpointStore& checkpoint_store;  ///< a coordinator uses it only through `order`
  ModelCache& models;
  const std::string& store_fault;  ///< why the keepers have no usable store, if they have none
  KnownCluster known = {};
  mutable std::mt19937_64 random = std::mt19937_64();  ///< has another seed each time that a node starts

  StoreOrders* remote_store = nullptr;  ///< set for a coordinator: see node/coordinator_host.hpp

  /// Calls a function of the checkpoint store with `arguments` and `done`.
  template <class Function, class Done, class... Arguments>
  CheckpointStore::JobPtr order(Function function, Done done, Arguments... arguments) const {
    return remote_store->place([&](const Lifetime& lifetime) {
      return [function, &store = checkpoint_store, ... arguments = std::move(arguments),
              done = remote_store->side_loop().from_main(lifetime.guard(std::move(done)))]() mutable {
        return (store.*function)(std::move(arguments)..., done);
      };
    });
  }

  /// For a coordinator: see SideLoop::charge.
  void charge(size_t count, Duration each) const {
    if (remote_store != nullptr) remote_store->side_loop().charge(static_cast<int64_t>(count) * each);
  }

  /// Every answer tells the client where the cluster is to be found.
  void answer(const Address& client, wire::Response response) const {
    response.set_bootstrapped(known.bootstrapped);
    response.mutable_voters()->Assign(known.voters.begin(), known.voters.end());
    wire::send(network, client, std::move(response));
  }

  template <class... Arguments>
  void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!spdlog::should_log(spdlog::level::info)) return;
    spdlog::info("{}: {}", name, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace halo
