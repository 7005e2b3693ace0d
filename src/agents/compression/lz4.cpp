#include "agents/compression/lz4.hpp"

#include <lz4.h>

namespace halo::compression {
namespace {

/// Compressing costs more than it spares the network and two disks unless a sample gets below this:
/// journal/save-cost.md.
constexpr double paying_share = 0.75;
constexpr size_t sample_bytes = 8192;

/// Appends nothing unless the block takes less than `share` of the room.
bool append_block(ByteView content, double share, Bytes& out) {
  const auto room = static_cast<int>(share * static_cast<double>(content.size()));
  const int bytes = LZ4_compress_default(text_of(content).data(), reinterpret_cast<char*>(out.extend(room)),
                                         static_cast<int>(content.size()), room);
  out.resize(out.size() - room + bytes);
  return bytes != 0;
}

bool looks_compressible(ByteView content) {
  Bytes block;
  return content.size() >= 2 * sample_bytes &&
         append_block(content.subspan(content.size() / 2, sample_bytes), paying_share, block);
}

}  // namespace

void append_lz4_or_plain(ByteView content, Bytes& out) {
  if (!looks_compressible(content) || !append_block(content, 0.9, out)) out.append(content);
}

Bytes from_lz4_or_plain(ByteView stored, size_t plain_bytes) {
  if (stored.size() == plain_bytes) return Bytes(stored);
  if (stored.size() > plain_bytes) throw Corrupt("an entry has a wrong length");
  Bytes plain(plain_bytes);
  const int size = static_cast<int>(plain_bytes);
  if (LZ4_decompress_safe(text_of(stored).data(), reinterpret_cast<char*>(plain.data()),
                          static_cast<int>(stored.size()), size) != size) {
    throw Corrupt("an entry cannot be decompressed");
  }
  return plain;
}

}  // namespace halo::compression
