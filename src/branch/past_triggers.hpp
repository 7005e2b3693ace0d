// Finds a branch whose conditions would have been met in other steps than its origin's, or whose model would
// have ended the run before the branch.
//
// It needs no trial, and so holds for a run of any size: the origin's ledger has what the conditions read.
// That is no proof that the two pasts are alike, which past_rules.hpp makes.
#pragma once

#include "branch/past_treatments.hpp"
#include "output/saved_run.hpp"

namespace halo {

/// For a branch that starts at `step` of `origin`, for whose model `control` stands. Throws BadInput.
void refuse_past_triggers(const Arm& own, const Arm& control, SavedRun& origin, uint64_t step);

}  // namespace halo
