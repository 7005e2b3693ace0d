// Tells a cluster that waits for some machines to go on without them.
#pragma once

#include <string>
#include <vector>

#include "access/cluster_connection.hpp"

namespace halo {

/// Returns once the cluster works, and throws if it does not in time. `gone` has machines or addresses.
void recover_cluster(const ClusterOptions& cluster, const std::vector<std::string>& gone,
                     bool seats_drained_nodes = false);

}  // namespace halo
