// Sets of run ids or epochs. Those are given out in runs of consecutive numbers, so the sets stay small.
#pragma once

#include "cluster/metadata.pb.h"

namespace halo {

bool contains(const IdSet& set, uint64_t id);
/// Whether every id of `part` is in `set`.
bool contains(const IdSet& set, const IdSet& part);

void insert(IdSet& set, uint64_t id);
void insert(IdSet& set, const IdSet& more);
void erase(IdSet& set, uint64_t id);

}  // namespace halo
