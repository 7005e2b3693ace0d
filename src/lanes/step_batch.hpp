// Steps a batch of a kind on lanes: first its groups of 16, and then singly the agents that have left the
// lanes.
#pragma once

#include "lanes/kind_on_lanes.hpp"

namespace halo::on_lanes {

void step_batch(const KindOnLanes& kind, const World& world, detail::Batch& batch, Simd simd);

}  // namespace halo::on_lanes
