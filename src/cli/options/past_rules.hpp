// Finds a branch that may start too late for a treatment that a rule gives, as with `if (self.fires(wound))`.
//
// A branch passes only on a proof: that no rule can have acted by the clock so far, or that the branch's own
// model arrives at its first state. See journal/past-treatments.md.
#pragma once

#include "cli/options/past_treatments.hpp"
#include "output/saved_run.hpp"

namespace halo::cli {

/// Throws BadInput. `plugin` is the branch's, and `state` the step of `origin` at which it starts.
/// `is_edited` if the origin is known to have had other code.
void refuse_past_rules(ByteView plugin, const Arm& branch, const Arm& control, SavedRun& origin,
                       const Manifest& state, bool is_edited);

}  // namespace halo::cli
