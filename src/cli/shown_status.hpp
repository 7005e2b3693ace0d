// What readers are told of a run, beyond what its metadata says in so many words.
#pragma once

#include "cluster/metadata.hpp"

namespace halo::cli {

/// An archive is done if it holds its run's last step. One with only a recording has no saved step.
RunStatus status_of_archive(const RunMetadata& archive);

/// A run that is not an archive holds the state that it was given, so its kept steps begin with that.
void list_first_state(RunStatus& run);

}  // namespace halo::cli
