// A transfer copies the shards of one saved step as they are: from the nodes to files, as for an archive, or
// from anywhere to the nodes, as a new run's first state.
//
// The client only leads it. Each shard is copied by a node, and all nodes work at once (leader.hpp). If
// the nodes that are asked cannot copy a shard, as when they do not see its file, the client does. Whoever
// copies a shard checks every checksum and recomputes the digest (shard_copy.hpp).
#pragma once

#include "agents/plot_ids.hpp"
#include "checkpoint/checkpoint_store.hpp"

namespace halo {

/// Gives a shard's entries in order, and then nothing. It may block, and throw std::runtime_error.
using NextEntry = std::function<std::optional<StoredEntry>()>;

struct TransferSource {
  Manifest state;
  ModelPtr model;
  PlotIds refused_ids;
  /// Whether the shards' replicas are nodes of the cluster that does the transfer.
  bool is_on_nodes = false;
  /// If they are not: for each shard the path of a copy that the nodes may see. Or none.
  std::vector<std::string> files;
  /// How the client reads a shard. It may be empty if the shards are on the nodes.
  std::function<NextEntry(const Shard&)> open;
};

/// For each shard of the source that has been copied: the copy, with its agents and digest.
using CopiedShards = std::vector<std::optional<Manifest>>;

struct TransferOrder {
  TransferSource source;
  ReplicasPtr nodes;
  bool are_nodes_folders = false;  ///< that this process reads, so that there is nobody to give the work to
  CopiedShards copied;             ///< by an earlier attempt

  /// To copy to files: makes an empty draft for the shard with this index, and returns its path. It must
  /// remove that shard's earlier draft, which a node may still be writing. It may throw std::runtime_error.
  std::function<std::string(size_t shard)> new_draft;
  SharedFiles* own_files = nullptr;
  Conversion conversion;

  /// Otherwise, to the nodes: shard i becomes part `first_part + i` of this save.
  SaveId id;
  uint32_t first_part = 0;
  Redundancy redundancy;
};

struct TransferResult {
  /// Empty if every shard is synced in its last draft, or on at least one node, and their digests add up to
  /// that of the source.
  std::string failure;
  bool is_source_at_fault = false;
  CopiedShards copied;
  std::vector<CopyFault> faults;
};

}  // namespace halo
