// Lists what a run's metadata names, and no member has.
//
// A run may keep thousands of saves, and this is asked every second. So it parses each listing once, and
// looks for the shards again only after the metadata or the copies have changed.
#pragma once

#include <unordered_map>

#include "cluster/coordinator/history/draft.hpp"

namespace halo {

Gap log_segment_gap(const RunMetadata& run, int log_segment);

class GapFinder {
 public:
  GapFinder(const Registry& registry, ReplicaIndex& replica_index)
      : registry_(registry), replica_index_(replica_index) {}

  /// `run` is one of the metadata's. Log segments come first. The last save of an active run is never a gap.
  const std::vector<Gap>& gaps_in(const RunMetadata& run);

 private:
  struct Listed {
    uint64_t step = 0;
    std::vector<std::string> keys;  ///< of its shards
    uint64_t seen_in = 0;           ///< a version of the metadata
  };
  struct OfRun {
    std::optional<std::pair<uint64_t, uint64_t>> versions;  ///< of the metadata and of the copies
    std::unordered_map<std::string, Listed> parsed;         ///< by listing
    std::vector<Gap> gaps;
  };

  const Registry& registry_;
  ReplicaIndex& replica_index_;
  std::map<uint64_t, OfRun> runs_;
};

}  // namespace halo
