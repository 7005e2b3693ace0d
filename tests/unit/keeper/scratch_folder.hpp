#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

namespace halo {

/// A new, empty folder that is removed with this.
struct ScratchFolder {
  ScratchFolder() {
    std::string pattern = std::filesystem::temp_directory_path() / "halo-keeper-XXXXXX";
    path = mkdtemp(pattern.data());
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

}  // namespace halo
