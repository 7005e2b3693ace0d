// What Linux says of a process or a thread, and lets it say of itself.
#pragma once

#include <filesystem>

namespace halo {

/// Whether it waits of its own accord, and not for a processor, a disk or swapped memory. `folder` is its own
/// in /proc. False if it has ended.
bool is_asleep(const std::filesystem::path& folder);

/// If memory runs out, the kernel is to kill this process and not the node that has started it.
void be_first_to_die_for_memory();

}  // namespace halo
