// A meter is read where it was set, so a node must hold the voxels of its agents' meters.
#pragma once

#include <functional>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// The farthest that an agent of the chunks is from a meter that it has yet to read. They are not read if no
/// substance is metered. Throws BadInput if such a meter is outside the world.
double reach_of_meters(const Model& model, const std::function<Bytes()>& next_chunk);

}  // namespace halo
