// One seed's whole story: a run under faults, which must finish once they stop, and then be read back.
#pragma once

#include <cstdint>

#include "findings.hpp"

namespace halo::simulation {

/// With `narrate`, prints every fault and every node's log. Takes over the process's logger.
Findings run_schedule(uint64_t seed, bool narrate);

}  // namespace halo::simulation
