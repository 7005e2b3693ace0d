// Checks of what the stepper relies on, for StepTesting::audits. A fault in these often leaves a digest right
// by luck. Each stops the process if it fails. The search and the GhostSender have audits of their own.
#pragma once

#include "step/block.hpp"

namespace halo {

/// Each agent is in the block's box, and every other slot that the block has used is marked as vacant.
void audit_slots(const SlotStore::Access& access, const Block& block, uint64_t state);

/// After a step from `state`: remembers whom each link leads to.
void note_links(const SlotStore::Access& access, Block& block, uint64_t state);
/// Before the next: each link still leads to that agent, or to a vacant slot, unless it has been forgotten.
void audit_links(const SlotStore::Access& access, Block& block, uint64_t state);

}  // namespace halo
