// Keeps saved data from the machine's other users, whatever the umask that halo was started with.
#pragma once

#include <sys/stat.h>

#include <filesystem>

namespace halo {

/// From now on, what this process and its children create is for its user alone. Every command begins so.
void create_only_private_files();

/// Puts the user's umask back, with the rights in `withheld` added to it. Only for a command that writes no
/// part of a run. Call it before any thread starts.
void create_ordinary_files(mode_t withheld = 0);

/// Takes away all access by other users to a folder that was made earlier. The group keeps what it has been
/// given. Does nothing if there is no such folder.
void close_to_others(const std::filesystem::path& folder);

}  // namespace halo
