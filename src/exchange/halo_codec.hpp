// How a run's ghosts travel.
#pragma once

#include <cstdint>

namespace halo {

/// `automatic` is `delta`, which is at worst a few bytes longer than `raw`.
enum class HaloCodec : uint8_t { automatic, raw, delta };

}  // namespace halo
