// The one file that every node and client of a cluster is given, and the keys that go with it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "keeper/known_cluster.hpp"
#include "platform/network.hpp"

namespace halo {

/// Where a node's etcd member listens, on the node's own host. Zero picks a free port.
struct EtcdPorts {
  uint16_t client = 0;
  uint16_t peer = 0;
};

struct ClusterFile {
  struct Keeper {
    Address address;
    EtcdPorts etcd;
  };

  std::string identity;  ///< random; a data folder belongs to one cluster
  /// The nodes that found the cluster, and through which all others find it. Those need not be listed.
  std::vector<Keeper> keepers;
  /// The other nodes that `halo cluster init` was given. The cluster calls on them if its keepers are gone.
  std::vector<Address> other_nodes;
  size_t etcd_members = 3;     ///< how many nodes run etcd, when there are that many
  bool encrypt_bulk = true;    ///< halos; all else is always encrypted
  std::filesystem::path keys;  ///< the folder of the cluster's keys
  KnownCluster known;          ///< from the file beside the keys
  std::vector<Address> via;    ///< from the command line

  /// Where to look for the cluster: `via`, the known voters, then the keepers.
  std::vector<Address> contacts() const;
};

/// Where init_cluster puts the keys, beside the file.
constexpr std::string_view keys_folder = "keys";

/// What `halo cluster init` is told.
struct ClusterPlan {
  std::vector<Address> nodes;  ///< at least the keepers: the first `keepers` of these
  size_t keepers = 3;          ///< 3 or 5; fewer if there are fewer nodes
  size_t etcd_members = 0;     ///< 0: as many as there are keepers, rounded down to an odd number
  EtcdPorts etcd;              ///< of the first node on a host; further keepers there count up by two
  bool encrypt_bulk = true;
  bool replaces = false;  ///< the file and the keys that are there
};

/// Writes a new cluster file at `path`, and new keys beside it.
/// Throws BadInput if the plan cannot work, or if either exists already and is not to be replaced.
ClusterFile init_cluster(const ClusterPlan& plan, const std::filesystem::path& path);

/// Throws BadInput. `keys` comes back as an absolute path.
ClusterFile read_cluster_file(const std::filesystem::path& path);

/// The host of "host:port". Throws BadInput if `address` has another form.
std::string host_of(const Address& address);

}  // namespace halo
