// What Linux says of a process or a thread.
#pragma once

#include <filesystem>
#include <string_view>

namespace halo {

/// Whether it waits of its own accord, and not for a processor, a disk or swapped memory. `folder` is its own
/// in /proc. False if it has ended.
bool is_asleep(const std::filesystem::path& folder);

/// The same for all threads of a process that have this name, or any name if it is empty.
bool are_all_asleep(const std::filesystem::path& process, std::string_view name = "");

/// If memory runs out, the kernel is to kill this process and not the node that has started it.
void be_first_to_die_for_memory();

}  // namespace halo
