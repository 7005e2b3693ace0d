// Keeps root from writing where another user decides what a name leads to.
#pragma once

#include <filesystem>

namespace halo {

/// Throws BadInput if this process is root's, and `path` itself, or a link among the folders that it names,
/// belongs to another user. That user could plant links there, and have root overwrite or give away any file.
/// A path that is missing passes. A link of root's own is not followed.
void refuse_root_if_foreign(const std::filesystem::path& path);

/// Only the part of that which concerns the links among the folders.
void refuse_root_foreign_links_above(const std::filesystem::path& path);

}  // namespace halo
