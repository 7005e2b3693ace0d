// Files that appear whole or not at all.
#pragma once

#include <cstdio>
#include <filesystem>
#include <string_view>

namespace halo {

/// A name of its own to write under, which `commit` renames to the real one. Otherwise the file is removed.
/// A path that is a device, a pipe or a link is written directly, though not by root if it is another user's.
class PendingPath {
 public:
  /// Makes the folders above it. Throws BadInput.
  explicit PendingPath(std::filesystem::path path);
  PendingPath(const PendingPath&) = delete;
  ~PendingPath();

  const std::filesystem::path& temporary() const { return temporary_; }
  /// If not, `temporary` is free, and must be created exclusively, so that no link is followed.
  bool is_direct() const { return temporary_ == path_; }
  const std::filesystem::path& commit();

 private:
  std::filesystem::path path_, temporary_;
};

/// Throws BadInput if it cannot be made, and std::system_error if it cannot be written.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path);
  ~OutputFile();

  void write(std::string_view bytes);
  /// Returns the path.
  std::filesystem::path commit();

 private:
  [[noreturn]] void fail() const;

  PendingPath path_;
  std::FILE* file_;
};

/// "cells.csv" and "grids" give "cells.grids.csv".
std::filesystem::path beside(const std::filesystem::path& path, std::string_view tag);

}  // namespace halo
