// LZ4 blocks, for bytes of which no more is known.
#pragma once

#include "base/bytes.hpp"

namespace halo::compression {

/// Appends a block, if that pays, or else `content` itself. So only a block is shorter than its content.
void append_lz4_or_plain(ByteView content, Bytes& out);
/// Undoes that. Throws Corrupt.
Bytes from_lz4_or_plain(ByteView stored, size_t plain_bytes);

}  // namespace halo::compression
