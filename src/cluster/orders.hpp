// Makes a stop or a resume act once, however often and however late it is repeated.
//
// 1. The client asks for an *order*. The coordinator says which run is meant, and draws an id. Nothing has
//    changed yet, so if that answer is lost the client simply asks again.
// 2. The client sends its request with that run and that order, to as many coordinators as it takes.
// 3. The commit that carries the request out also lists the id in the run. From then on a repeat is only
// answered.
//
// A run lists its latest orders. A request that is older than all of those is refused.
#pragma once

#include "cluster/metadata.pb.h"

namespace halo {

Order new_order(const RunMetadata& run, uint64_t random);
/// Its id is 0 if the run lists none.
Order latest_order(const RunMetadata& run);

bool has_obeyed(const RunMetadata& run, const Order& order);
/// Whether the run may have obeyed it, and no longer lists it.
bool is_too_old(const RunMetadata& run, const Order& order);

/// Lists the id, unless the run does already.
void note_order(RunMetadata& run, uint64_t id);

}  // namespace halo
