// Keeps root from writing where another user decides what a name leads to.
#pragma once

#include <filesystem>

namespace halo {

/// Throws BadInput if this process is root's, and `path` belongs to another user, or one can replace a
/// folder on the way to it. That user could plant links there, and have root overwrite or give away any file.
/// A path that is missing passes. A link of root's own is not followed.
void refuse_root_if_foreign(const std::filesystem::path& path);

/// Only the part of that which concerns the folders.
void refuse_root_foreign_folders_above(const std::filesystem::path& path);

}  // namespace halo
