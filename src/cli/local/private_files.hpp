// Keeps saved data from the machine's other users, whatever the umask that halo was started with.
#pragma once

#include <filesystem>

namespace halo::cli {

/// From now on, what this process and its children create is for its user alone. Call it before any thread
/// starts.
void create_only_private_files();

/// Takes away all access by other users to a folder that was made earlier. The group keeps what it has been
/// given. Does nothing if there is no such folder.
void close_to_others(const std::filesystem::path& folder);

}  // namespace halo::cli
