// A new, empty folder that lasts only as long as its owner.
#pragma once

#include <filesystem>

namespace halo {

class ScratchFolder {
 public:
  /// Throws std::system_error if no folder can be made in `parent`.
  explicit ScratchFolder(const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  /// Removes the folder with all that it holds.
  ~ScratchFolder();

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::filesystem::path& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

}  // namespace halo
