// Whole small files, read and written at once.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace halo {

/// Throws BadInput if the file cannot be read.
Bytes read_file(const std::filesystem::path& path);

/// Replaces the contents, with no promise of durability. Throws std::system_error.
void write_file(const std::filesystem::path& path, ByteView bytes);

/// By each file's absolute path.
using Checksums = std::map<std::string, uint64_t>;

/// Leaves out files that cannot be read.
Checksums checksums_of(const std::vector<std::filesystem::path>& files);

}  // namespace halo
