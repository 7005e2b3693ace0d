// Works out how a run began, if its definition does not say. None of release 0.3.0 or earlier does.
#pragma once

#include "cluster/run.pb.h"
#include "model/description.pb.h"

namespace halo::migrate {

/// The one in the definition, or else what the definition and the run's `description` imply.
Ancestry ancestry_of(const RunDefinition& run, const stored::Description& description);

/// Corrects an ancestry that credits all of a chain's steps to its last release, though `job`, which is of
/// that chain, shows that others may have made the first. No job before 0.4.0 recorded which release that
/// was.
void admit_unknown_releases(const RunDefinition& job, Ancestry& ancestry);

/// Whether the description may add to that. Release 0.3.0 noted a branch's root only there.
bool may_describe_its_root(const RunDefinition& run);

}  // namespace halo::migrate
