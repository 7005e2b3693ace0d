// What holds a process that steps agents within its memory limit.
#pragma once

#include "cluster/node/node.hpp"

namespace halo {

/// Lowers the threads to those that the limit has room for, and has them allocate on credit from now on.
void keep_within_memory_limit(NodeOptions& options);

}  // namespace halo
