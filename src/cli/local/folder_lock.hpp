// Keeps two processes from using one folder.
#pragma once

#include <filesystem>

namespace halo::cli {

/// Held until it is destroyed, or the process ends in any way. It writes nothing in the folder.
class FolderLock {
 public:
  /// Makes the folder if need be. Waits a few seconds for a holder that is dying, then throws BadInput.
  /// Whoever locks a folder means to write in it, so root is refused one that belongs to another user.
  explicit FolderLock(const std::filesystem::path& folder);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock();

  static bool is_held(const std::filesystem::path& folder);

 private:
  int descriptor_;
};

}  // namespace halo::cli
