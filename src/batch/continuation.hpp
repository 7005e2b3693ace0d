// What a job submits: the run that it was asked for, or the rest of the run that its folder holds.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "batch/job_folder.hpp"
#include "output/archive_chain.hpp"
#include "scenario/run_options.hpp"

namespace halo::batch {

/// With a `latest` archive, the run goes on from there with the archive's own model, seed and parameters.
/// Throws BadInput if `asked` names others, or another first state. Only what archives store decides that.
///
/// `earlier_starts` are the folders that this same job had before it was requeued. It goes on with their run
/// whatever has since become of the files that it names. Only a first state that no archive has yet must
/// still be there.
Submission prepare_job(const ScenarioOptions& asked, const EngineOptions& engine,
                       const std::optional<std::filesystem::path>& latest,
                       const std::vector<JobFolder>& earlier_starts, EventPrinter& printer);

/// For a job that begins a run, in case it is requeued before its first archive.
void keep_for_requeue(const Submission& submission, const JobFolder& folder);

/// Whether the archive's own is for an earlier release.
bool needs_new_plugin(const std::filesystem::path& archive);

/// For a job whose nodes have lost `run`: the rest of that run from its `archive`, with the same options.
Submission continue_from(const std::filesystem::path& archive, const RunDefinition& run, bool without_past,
                         EventPrinter& printer);

}  // namespace halo::batch
