// What a node or a client has learned of its cluster since `halo cluster init`.
//
// It is kept beside the keys, in known.toml, and not in a data folder. So it outlives a wiped disk, and goes
// along when the files are copied to a new machine. The file is a help and never needed: see
// journal/founding.md for what holds without it. The bootstrap is also noted in the user's folder of states,
// which outlives a fresh copy of the keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "platform/network.hpp"

namespace halo {

/// How far a run had come when a client was last told of it.
struct KnownState {
  uint64_t progress = 0;  ///< its last saved step plus one, or 0
  uint64_t order = 0;     ///< the id of its latest stop or resume, or 0
  uint64_t earlier_orders = 0;
  uint64_t losses = 0;  ///< rises when an operator gives a step up, after which `progress` may be lower

  bool operator==(const KnownState&) const = default;
};

struct KnownCluster {
  /// The cluster id in which the cluster was bootstrapped, by its first submission. Zero if none is known.
  uint64_t bootstrapped = 0;
  /// The voters last heard of, through which the cluster is found once its keepers are gone.
  std::vector<Address> voters;
  /// The latest few runs that clients were told of. A cluster whose register state lacks one knows that to be
  /// stale.
  std::vector<uint64_t> runs;
  /// The highest generation of the store that clients have met since the bootstrap. It serves the same end.
  uint64_t generation = 0;
  /// Of some of `runs`, and to the same end.
  std::map<uint64_t, KnownState> states = {};
  /// Only in news: orders that an operator has given up. A state that has one makes way for that in `states`.
  std::vector<uint64_t> lost_orders = {};

  /// Takes in `news`, unless that is of another cluster or from before the bootstrap.
  void update(const KnownCluster& news);
  bool operator==(const KnownCluster&) const = default;
};

constexpr const char* known_cluster_name = "known.toml";

/// Knows nothing if the file is missing, damaged or of another cluster. Throws BadInput if it cannot be read.
KnownCluster read_known_cluster(const std::filesystem::path& keys, const std::string& identity);

/// Adds `news` to the file, durably. Any number of processes may do so at once. Returns why not, or "".
std::string update_known_cluster(const std::filesystem::path& keys, const std::string& identity,
                                 const KnownCluster& news);

}  // namespace halo
