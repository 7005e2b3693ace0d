// Files that appear whole or not at all, and are synced when they do.
#pragma once

#include <cstdio>
#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "platform/real/file_lock.hpp"

namespace halo {

/// Where a chain of links ends. It stops at a link that only the kernel may follow: another user's in a
/// folder such as /tmp, or one in /proc, which stands for an open file. Throws BadInput if root meets another
/// user's link.
std::filesystem::path end_of_links(std::filesystem::path path);

/// Such as a pipe or /dev/stdout, beside which no file belongs.
bool is_stream(const std::filesystem::path& path);

/// Makes the folders above `path`, durably. Throws BadInput.
void make_folder_for(const std::filesystem::path& path);

/// Keeps two commands, on any hosts, from mixing the files that belong to one `out`, by a FileLock on a
/// hidden file beside it. Where that cannot be made, each file is still one command's as a whole.
class OutputLock {
 public:
  /// Throws BadInput if another process has it.
  explicit OutputLock(const std::filesystem::path& out);

 private:
  std::unique_ptr<FileLock> lock_;
};

/// A name of its own to write under, which `commit` renames to the real one. Otherwise the file is removed.
/// A link stays, and the file that it leads to is replaced. A device or a pipe is written directly. Root
/// writes through no link or pipe of another user.
class PendingPath {
 public:
  /// Makes the folders above it. A file that `is_behind_link` keeps its mode and its write protection, as if
  /// `path` were a link to it. Throws BadInput.
  explicit PendingPath(std::filesystem::path path, bool is_behind_link = false);
  PendingPath(const PendingPath&) = delete;
  ~PendingPath();

  const std::filesystem::path& temporary() const { return temporary_; }
  /// If not, `temporary` is free, and must be created exclusively, so that no link is followed.
  bool is_direct() const { return temporary_ == path_; }
  /// Writes and syncs all the content, in a file that has no name until `sync`, so that a kill leaves
  /// nothing. Returns false, and does nothing, if the file system has no such files or too many are open.
  bool write_nameless(std::string_view content);
  /// Makes the content durable, once. Nothing may be written afterwards.
  void sync();
  /// Syncs and renames. Of many files in one folder, only the last need sync the folder.
  const std::filesystem::path& commit(bool syncs_folder = true);
  /// Syncs all of `files`, and then removes those that they are to replace, and the `superseded`.
  static void make_way(std::span<PendingPath* const> files,
                       std::span<const std::filesystem::path> superseded = {});
  /// For files that are read together, by the name of the first. The earlier files go in this order, and the
  /// new ones come in the opposite. So each is only ever found beside all that follow it, and none beside a
  /// file of another time. Returns their paths.
  static std::vector<std::filesystem::path> commit_together(
      const std::vector<PendingPath*>& files, std::span<const std::filesystem::path> superseded);

 private:
  std::filesystem::path path_, temporary_;
  Descriptor nameless_;
  bool is_synced_ = false;
};

/// The file for which a PendingPath wrote `draft`, or an empty path if it is no such temporary.
std::filesystem::path drafted_by(const std::filesystem::path& draft);

/// An open file, such as /dev/stdout, is written from where its descriptor stands.
/// Throws BadInput if it cannot be made, and std::system_error if it cannot be written.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path, bool is_behind_link = false);
  ~OutputFile();

  void write(std::string_view bytes);
  /// Leaves only the renaming to be done.
  PendingPath& close();
  /// Returns the path.
  std::filesystem::path commit() { return close().commit(); }

 private:
  [[noreturn]] void fail() const;

  PendingPath path_;
  std::FILE* file_;
};

/// "cells.csv" and "grids" give "cells.grids.csv".
std::filesystem::path beside(const std::filesystem::path& path, std::string_view tag);

}  // namespace halo
