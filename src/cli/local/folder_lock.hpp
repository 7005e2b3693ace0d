// Keeps two processes from using one folder.
#pragma once

#include <filesystem>

#include "base/descriptor.hpp"

namespace halo::cli {

/// Held until it is destroyed, or the process ends in any way. It writes nothing in the folder, except where
/// a folder's lock does not bind all who can reach it, as on NFS: there it locks a file `halo.lock`.
class FolderLock {
 public:
  /// Makes the folder if need be. Waits a few seconds for a holder that is dying, then throws BadInput.
  /// It does so too if nothing there can be locked.
  /// Whoever locks a folder means to write in it, so root is refused one that belongs to another user.
  explicit FolderLock(const std::filesystem::path& folder);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;

  /// A name for the locked folder itself, which no mount, rename or removal can give to another one. It has a
  /// meaning only in this process.
  std::filesystem::path pinned() const;
  /// Whether the path that was given now leads to another folder, or to none.
  bool is_displaced() const;
  /// Throws std::runtime_error if so.
  void expect_in_place() const;

  static bool is_held(const std::filesystem::path& folder);

 private:
  std::filesystem::path path_;
  Descriptor folder_, file_;
};

}  // namespace halo::cli
