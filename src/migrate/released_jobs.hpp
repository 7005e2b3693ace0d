// Works out what the jobs of release 0.2.0 did not note, for a later job that fetches their steps.
#pragma once

#include <filesystem>

#include "cluster/run.pb.h"

namespace halo::migrate {

/// The folder in which the job's nodes had their data. The release named it only in the advice of RESCUE.txt,
/// as the start of a path that goes on with `data_in_scratch`. Throws Corrupt.
std::filesystem::path scratch_in_rescue_note(const std::filesystem::path& note,
                                             const std::filesystem::path& data_in_scratch);

/// The release did not note where a chain's recorded rows begin. It was at the chain's first step.
void note_first_recorded_step(RunDefinition& run);

}  // namespace halo::migrate
