// Decides from the deaths of nodes whether the model is killing them, so that trying again cannot help.
//
// The deaths are in the metadata, since the coordinator may be the next to die. A node that is killed from
// outside is nearly always in some agent's rule, so that counts only if the agent and the step recur, and
// the run has never got past that step.
#pragma once

#include <optional>
#include <string>

#include "cluster/metadata.pb.h"

namespace halo {

/// Whether the death is of this run, is not excused, and should be added. Nodes repeat theirs for ever.
bool is_news(const RunMetadata& run, const Death& death);

/// Returns why the run must fail, if it must. Every call up to `furthest_step` is known to have returned
/// once.
std::optional<std::string> add_death(RunMetadata& run, const Death& death,
                                     std::optional<uint64_t> furthest_step = std::nullopt);

/// Forgets the deaths up to `step`, and takes no more from the epochs up to `epoch`.
void excuse_deaths(RunMetadata& run, uint64_t epoch, uint64_t step = UINT64_MAX);

}  // namespace halo
