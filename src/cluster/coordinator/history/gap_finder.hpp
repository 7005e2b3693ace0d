// Lists what a run's record names, and no member has.
//
// A run may keep thousands of saves, and this is asked every second. So it parses each listing once, and
// looks for the pieces again only after the record or the copies have changed.
#pragma once

#include <unordered_map>

#include "cluster/coordinator/history/draft.hpp"

namespace halo {

Gap chapter_gap(const RunRecord& run, int chapter);

class GapFinder {
 public:
  GapFinder(const Registry& registry, Custodian& custodian) : registry_(registry), custodian_(custodian) {}

  /// `run` is one of the record's. Chapters come first. The last save of an active run is never a gap.
  const std::vector<Gap>& gaps_in(const RunRecord& run);

 private:
  struct Listed {
    uint64_t step = 0;
    std::vector<std::string> keys;  ///< of its pieces
    uint64_t seen_in = 0;           ///< a version of the record
  };
  struct OfRun {
    std::optional<std::pair<uint64_t, uint64_t>> versions;  ///< of the record and of the copies
    std::unordered_map<std::string, Listed> parsed;         ///< by listing
    std::vector<Gap> gaps;
  };

  const Registry& registry_;
  Custodian& custodian_;
  std::map<uint64_t, OfRun> runs_;
};

}  // namespace halo
