// Tells which run a command means if it names none.
//
// Submitting or resuming a run puts a *mark* on it, and takes the marks off all other runs. So one line of
// commits has one marked run, the latest. Several are marked if a submission was repeated beside an active
// run, or if the two sides of a split have each marked one. None is marked once the latest is forgotten.
// Nothing then tells which run a user means, so the command is refused.
//
// A mark is `RunMetadata::latest_at`, and names the change of the run that set it. It is thus kept in the
// run's metadata file, and a merge can tell a mark that the other history has taken off from one that it has
// never seen. See journal/latest-run.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/metadata.pb.h"

namespace halo {

/// Leaves the marks of other runs: see `make_latest`.
void mark_as_latest(const Metadata& metadata, RunMetadata& run);
/// For two histories of one run, before their version vectors are joined.
void join_latest_marks(RunMetadata& run, const RunMetadata& other);

/// The runs that may be meant by "the latest", in the metadata's order. The metadata's last is always among
/// them.
std::vector<uint64_t> latest_runs(const Metadata& metadata);
/// Why a command that names no run is refused, if there are several.
std::string ask_which_run(std::span<const uint64_t> candidates);

}  // namespace halo
