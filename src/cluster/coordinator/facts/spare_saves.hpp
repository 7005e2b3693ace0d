// Two histories of a run may both have saved a step, and meet while replicas of both saves are away. The
// metadata lists one, and names the other as a *spare* until it is clear which is there. Only a run that
// began with an import has spares: any other can be recomputed.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

/// A spare that is whole changes places with a save that is not. A spare is given up once the save of its
/// step has all its copies, or that step is no longer kept. Returns whether the run has changed.
bool settle_spares(RunMetadata& run, ReplicaIndex& index, const CopyCount& room);

}  // namespace halo
