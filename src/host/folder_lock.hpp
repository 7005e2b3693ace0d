// Keeps two processes from using one folder.
#pragma once

#include <filesystem>

#include "platform/real/file_lock.hpp"

namespace halo {

/// A FileLock on the file `halo.lock` in the folder, so it binds other hosts too.
class FolderLock {
 public:
  /// Makes the folder if need be. Waits a few seconds for a holder that is dying, then throws BadInput.
  /// It does so too on a mount where no lock binds every host.
  /// Whoever locks a folder means to write in it, so root is refused one that belongs to another user.
  explicit FolderLock(const std::filesystem::path& folder);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;

  /// A name for the locked folder itself, which no mount, rename or removal can give to another one. It has a
  /// meaning only in this process.
  std::filesystem::path pinned() const;
  /// Whether the path that was given now leads to another folder, or to none, or the lock's file has gone.
  bool is_displaced() const;
  /// Throws std::runtime_error if so.
  void expect_in_place() const;
  /// The holder's last act: the lock is given up.
  void remove_folder_if_empty() const;

  static bool is_held(const std::filesystem::path& folder);

 private:
  /// False if another process has it.
  bool take_file();

  std::filesystem::path path_;
  Descriptor folder_;
  std::unique_ptr<FileLock> file_;
};

}  // namespace halo
