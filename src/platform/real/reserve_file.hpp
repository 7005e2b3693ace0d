// Room that is set aside beside a small file, so that the file can still be replaced on a full disk.
//
// The room is used in place, since another program may take at once whatever is freed.
#pragma once

#include <filesystem>

#include "base/bytes.hpp"

namespace halo {

/// As replace_file. Returns whether the next replacement can count on a reserve, which it cannot on a file
/// system that never overwrites a block.
bool replace_reserved_file(const std::filesystem::path& path, ByteView bytes);

}  // namespace halo
