// What a job submits: the run that it was asked for, or the rest of the run that its folder holds.
#pragma once

#include <filesystem>
#include <optional>

#include "cli/options/run_options.hpp"

namespace halo::cli {

/// With a `latest` archive, the run goes on from there with the archive's own model, seed and parameters.
/// Throws BadInput if `asked` names others, or another first state. Only what archives store decides that.
Submission prepare_job(const ScenarioOptions& asked, const std::optional<std::filesystem::path>& latest,
                       Reporter& reporter);

}  // namespace halo::cli
