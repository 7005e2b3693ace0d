// What the parts of one node share, in both of its roles.
#pragma once

#include <spdlog/spdlog.h>

#include <random>
#include <string>

#include "checkpoint/checkpoint_store.hpp"
#include "cluster/model_cache.hpp"
#include "cluster/wire.hpp"
#include "keeper/known_cluster.hpp"

namespace halo {

struct Services {
  std::string name;  ///< the node's
  Loop& loop;
  Network& network;
  CheckpointStore& checkpoint_store;
  ModelCache& models;
  const std::string& store_fault;  ///< why the keepers have no usable store, if they have none
  KnownCluster known = {};
  mutable std::mt19937_64 random = std::mt19937_64();  ///< has another seed each time that a node starts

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
