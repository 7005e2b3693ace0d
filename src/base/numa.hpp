// Which cores share their memory.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace halo {

/// Empty if the system does not say.
std::string numa_node_of(int core);
/// The cores that this thread may use, for each NUMA node that has some.
std::vector<std::vector<int>> cores_by_numa_node();
/// Keeps this thread on those cores, if the system allows that.
void confine_thread(std::span<const int> cores);

}  // namespace halo
