// The lock on run folders, data folders and outputs: an fcntl lock of an open file description, which NFS,
// Lustre and GPFS enforce between hosts. journal/locks.md has the alternatives.
#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>

#include "base/descriptor.hpp"

namespace halo {

/// No lock on this mount binds every host. The text says why, and what would change that.
class NoLocks : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Held until it is destroyed, or the process ends in any way. The file is made for the lock, and removed
/// with it. A file that a killed holder has left is no lock.
class FileLock {
 public:
  /// Null if another holds it. Throws NoLocks, or std::system_error if the file cannot be made.
  static std::unique_ptr<FileLock> take(const std::filesystem::path& file);
  /// For a mount without locks: null if the file exists, so a killed holder's file must be removed by hand.
  /// Throws std::system_error if the file cannot be made.
  static std::unique_ptr<FileLock> take_by_name(const std::filesystem::path& file);
  /// Takes nothing, so asking keeps nobody out.
  static bool is_held(const std::filesystem::path& file);

  FileLock(const FileLock&) = delete;
  ~FileLock() { remove_file(); }

  /// Whether the file has been removed or replaced, after which another process can take the lock.
  bool is_lost() const;
  /// Gives the lock up early.
  void remove_file() const;

 private:
  FileLock(std::filesystem::path path, Descriptor file) : path_(std::move(path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  Descriptor file_;
};

/// Whether `path` now leads to nothing, or to something other than `opened`. Any other error of the disk
/// tells nothing of that, and gives false.
bool has_lost_name(const Descriptor& opened, const std::filesystem::path& path);

}  // namespace halo
