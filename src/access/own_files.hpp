// Tells the files that halo has stored from those that a user has put among them.
#pragma once

#include <filesystem>

namespace halo {

/// Whether this is a folder with something in it, but with nothing that a node makes.
bool holds_only_users_files(const std::filesystem::path& folder);

/// Removes a file or a link. Of a node's data folder, it removes what the node has made, and then the folder
/// if that leaves it empty.
void remove_but_for_users_files(const std::filesystem::path& path);

/// Throws BadInput if `out` is, or leads to, a file of a run, an archive, a node or a cluster.
void refuse_to_replace_stored(const std::filesystem::path& out);

}  // namespace halo
