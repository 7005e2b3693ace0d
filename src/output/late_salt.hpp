// The salt of a run that halo 0.1.0 began without one. It gets one at its last saved step, for the steps to
// come. See journal/who-made-a-step.md.
#pragma once

#include <optional>
#include <string_view>

#include "checkpoint/manifest.hpp"
#include "cluster/run.pb.h"

namespace halo {

/// The first three releases all called themselves so.
inline constexpr std::string_view released_version = "0.1.0";

/// Once the run is opened, this holds only if its first state is too damaged to tell whether it needs one.
bool lacks_salt(const RunDefinition& run);
/// Throws BadInput if so.
void require_salt(const RunDefinition& run);

/// It depends only on the digest of the state, so a run and its archive get the same.
uint64_t salt_from(std::string_view digest);

/// For another run that starts from `state`. Nothing if `run` lacks one.
std::optional<uint64_t> salt_after(const RunDefinition& run, const Manifest& state);

}  // namespace halo
