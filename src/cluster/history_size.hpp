// The rows of the ledger between two saves go into one blob, and the values that readings look back on into
// one chunk. A model decides how large those are.
//
// Nodes keep their reports and their agendas since the last announced step, for an epoch that adopts them.
// They drop none of that. The coordinator counts it, and announces a step when it has grown too large.
#pragma once

#include "agents/model.hpp"

namespace halo {

/// A run is saved after so many steps at the latest. At least 1.
uint64_t most_steps_between_saves(const World& world);

/// Nodes keep up to twice as much, since they step on while the save is stored.
constexpr uint64_t kept_bytes_for_a_save = uint64_t{16} << 20;
/// What a kept report takes beside its bytes.
constexpr uint64_t bytes_beside_kept_report = 48;
/// An agenda travels whole, ahead of heartbeats, so each of its bytes counts as so many.
constexpr uint64_t weight_of_agenda = 4;

/// How many steps' reports a node or a coordinator can unpack in a few megabytes. At least 2.
uint64_t most_steps_unpacked(const World& world);

/// Throws BadInput if a run of the model would come to a step that cannot be saved.
void require_savable(const World& world);

}  // namespace halo
