// The user for whom this process works.
#pragma once

#include "cluster/owners.hpp"

namespace halo {

wire::User this_user();

/// Makes this process's user the run's owner.
void set_owner(RunDefinition& run);

}  // namespace halo
