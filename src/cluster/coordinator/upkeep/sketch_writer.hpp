// Keeps a sketch of each run (history/run_sketch.hpp) beside its model, on five machines if there are so
// many.
//
// That of a run at rest has all its changes. That of an active run is written again only for what its saved
// steps may lack: a command, another model, or another import. A run whose nodes may share a machine has
// none, since its files share one disk with the metadata.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

class SketchWriter {
 public:
  SketchWriter(const Services& services, const Registry& registry, ReplicaIndex& index,
               std::function<void()> changed)
      : services_(services), registry_(registry), index_(index), changed_(std::move(changed)) {}

  /// Call it in each turn, while the metadata has all that the members know.
  void advance();
  /// Whether the run has no sketch, and the first attempt at one has yet to end.
  bool awaits_first(uint64_t run) const;

 private:
  struct Writing {
    std::string inputs;    ///< what the last sketch was wanted for
    uint64_t changes = 0;  ///< that a sketch must have
    CheckpointStore::JobPtr job;
    Duration not_before{};
    bool is_tried = false;
  };

  Replicas targets_for(const RunMetadata& run, uint64_t changes) const;
  void write(const RunMetadata& run, Writing& writing, Replicas targets);

  const Services& services_;
  const Registry& registry_;
  ReplicaIndex& index_;
  std::function<void()> changed_;
  std::map<uint64_t, Writing> writings_;                              ///< by run
  std::optional<std::tuple<uint64_t, uint64_t, int64_t>> looked_at_;  ///< two versions, and a time
};

}  // namespace halo
