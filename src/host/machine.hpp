// What this machine has to offer a node.
#pragma once

#include <cstdint>
#include <string>

#include "keeper/cluster_file.hpp"

namespace halo {

std::string machine_name();

/// The cores that this process may use, within its affinity and its control group's quota.
size_t usable_cores();

/// The machine's memory or its control group's, less a share for the system.
uint64_t usable_memory_bytes();

/// What a command has been told to use of those two. 0 stands for all.
struct MachineShare {
  size_t threads = 0;
  uint64_t memory_bytes = 0;
};

/// Such as "3.6 GiB".
std::string bytes_text(double bytes);

/// This machine's entry among the keepers, or else the other nodes. If it has none, the IP address from which
/// it reaches the first keeper, with the same port. Throws BadInput if that is ambiguous or unknown.
Address own_address(const ClusterFile& cluster);

bool is_ip_address(const std::string& host);

}  // namespace halo
