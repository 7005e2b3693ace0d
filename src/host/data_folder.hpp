// What a node makes of its --data, by the storage that it is on: journal/shared-storage.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "platform/real/real_disk.hpp"

namespace halo {

/// `data` itself, except on shared storage, where all nodes may be given the same: there it is
/// `data`/nodes/`name`. A folder that already has a node's files is always that node's.
/// `is_shared`, here and below, makes a folder on this machine's disk count as shared storage.
std::filesystem::path folder_of_node(const std::filesystem::path& data, std::string name,
                                     bool is_shared = false);

/// How a node whose limit is `memory_limit_bytes` uses the storage of `folder`. If that is memory, the part
/// of the limit that goes to the node's files is taken off it.
RealDisk::Storage divide_storage(const std::filesystem::path& folder, uint64_t& memory_limit_bytes,
                                 bool is_shared);

/// Has the nodes that next start in these folders read all their copies before they count any.
void distrust_copies(const std::vector<std::filesystem::path>& folders);

}  // namespace halo
