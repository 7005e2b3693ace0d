// A run that an earlier version began keeps that version's bits, and so its mistakes.
#pragma once

#include "cli/opened_run.hpp"

namespace halo::cli {

/// Before the run at `source`, with this definition, goes on to `steps`, or to its own last step for 0: warns
/// of the mistakes that it keeps. Throws BadInput if its last saved step shows one, or if it cannot safely go
/// on with its bits.
void heed_earlier_version(const RunDefinition& definition, uint64_t steps, const SourceOptions& source,
                          Reporter& reporter);

}  // namespace halo::cli
