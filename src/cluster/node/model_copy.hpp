// Keeps the model that a node has loaded on that node's disk too.
//
// A model cannot be recomputed, and no saved step can be read without it. So every node that steps a run
// holds a copy, and writes it again from memory if the file is lost. A node that is leaving takes no new
// copy. If it is the last that has the model, it stores that on the others.
#pragma once

#include "cluster/services.hpp"
#include "cluster/wire.pb.h"

namespace halo {

class ModelCopy {
 public:
  explicit ModelCopy(const Services& services) : services_(services) {}

  void tick();
  /// The model of a forgotten run is not written again.
  void note(const wire::Housekeeping& housekeeping);
  void leave() { is_leaving_ = true; }

 private:
  const Services& services_;
  uint64_t run_ = 0;
  std::string name_;  ///< of the blob; empty if it is not wanted
  bool is_leaving_ = false;
  ReplicasPtr others_;  ///< null unless the coordinator has asked for the model
  Duration not_before_{};
  CheckpointStore::JobPtr storing_;
};

/// Fetches such copies from other nodes. It must not outlive `store`.
PluginFetcher fetcher_from(CheckpointStore& store);

}  // namespace halo
