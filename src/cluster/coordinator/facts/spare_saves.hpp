// A save, a segment of rows or a log segment may be replaced while machines that hold it are away: by one
// that is recomputed, or by that of another history. Their disks may have its safest copies, or the only ones
// that will be left. So the metadata names it as a *spare*, which nobody deletes, until what it lists is as
// safe.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

/// A whole spare changes places with what is listed, if that is not whole or is less safe. Otherwise it is
/// given up once that has all its copies, in as many durable places as clients were told of, or once its step
/// is no longer kept. Returns whether the run has changed.
bool settle_spares(RunMetadata& run, ReplicaIndex& index, const CopyCount& room);
bool has_spares(const RunMetadata& run);

}  // namespace halo
