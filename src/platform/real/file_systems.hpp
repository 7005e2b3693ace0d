// The one table of file systems: what holds their files, and whether a lock there binds every host.
#pragma once

#include <filesystem>
#include <string>

#include "platform/medium.hpp"

namespace halo {

struct FileSystem {
  Medium medium = Medium::disk;
  /// Such as "Lustre" or "tmpfs". Empty for a machine's own disk.
  std::string name;
  /// Empty if an fcntl lock binds every host that has the mount. Otherwise what would make it so, in words.
  std::string lock_remedy;
};

/// That of `path`, or of the nearest folder above it that exists. One that the table lacks counts as a disk.
FileSystem file_system_of(const std::filesystem::path& path);

}  // namespace halo
