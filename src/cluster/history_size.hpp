// The rows of the ledger between two saves go into one blob, and the values that readings look back on into
// one chunk. A model decides how large those are.
#pragma once

#include "agents/model.hpp"

namespace halo {

/// A run is saved after so many steps at the latest. At least 1.
uint64_t most_steps_between_saves(const World& world);

/// Throws BadInput if a run of the model would come to a step that cannot be saved.
void require_savable(const World& world);

}  // namespace halo
