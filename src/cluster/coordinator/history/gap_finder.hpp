// Lists what a run's metadata names, and no member has.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"
#include "cluster/coordinator/history/draft.hpp"

namespace halo {

Gap log_segment_gap(const RunMetadata& run, int log_segment);

/// Log segments come first. The last save of an active run is never a gap. Saves are left out until the index
/// is complete.
std::vector<Gap> gaps_in(const RunMetadata& run, ReplicaIndex& index);

/// Whether the reconciler may yet fill the gap from damaged copies, or from the folders of nodes that have
/// gone.
bool may_be_salvaged(const Gap& gap, ReplicaIndex& index);

}  // namespace halo
