// Finds a treatment that a rule gives, as with `if (self.fires(wound))`, and that a branch starts too late
// for. It runs the rules of a sample of the first state's agents, with the branch's parameters and with the
// origin's, changing nothing but self.step(). See journal/past-treatments.md.
#pragma once

#include <optional>

#include "output/saved_run.hpp"

namespace halo::cli {

/// `branch` and `control` are the origin's code, with the new parameters and with the old. Returns a step
/// before `state` from which the branch would have to start, or nothing if the sample shows none.
std::optional<uint64_t> step_missed_by_rules(const ModelPtr& branch, const ModelPtr& control,
                                             SavedRun& origin, const Manifest& state,
                                             std::span<const GlobalValue> globals, uint64_t last_step);

}  // namespace halo::cli
