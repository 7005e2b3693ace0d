// Whole small files, read and written at once.
#pragma once

#include <filesystem>

#include "base/bytes.hpp"

namespace halo {

/// Throws BadInput if the file cannot be read.
Bytes read_file(const std::filesystem::path& path);

/// Replaces the contents, with no promise of durability. Throws std::system_error.
void write_file(const std::filesystem::path& path, ByteView bytes);

/// ".." stays, since it may follow a link.
std::filesystem::path absolute_without_dots(const std::filesystem::path& path);

}  // namespace halo
