// A piece on disk: its entries side by side, then their index, then a trailer.
// docs/checkpoint-format.md gives every byte.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "base/bytes.hpp"
#include "space/domain.hpp"

namespace halo {

/// Changes with the layout of pieces, parcels or manifests, and with the digest.
constexpr uint32_t checkpoint_version = 1;

/// Throws Corrupt unless this program can read that version.
void check_version(uint32_t version);

constexpr size_t max_blob_bytes = size_t{48} << 20;

constexpr Box everywhere = [] {
  constexpr double far = std::numeric_limits<double>::infinity();
  return Box{{-far, -far, -far}, {far, far, far}};
}();

/// One parcel or blob in a piece.
struct IndexEntry {
  uint32_t stored_bytes = 0;  ///< less than `plain_bytes` if it is compressed
  uint32_t plain_bytes = 0;
  uint64_t checksum = 0;  ///< of the stored bytes
  Box box;
};

struct StoredEntry {
  IndexEntry entry;
  Bytes bytes;
};

/// Compresses `content`, of at most max_blob_bytes, if that pays, and takes its checksum.
StoredEntry to_stored(Bytes content, const Box& box);
/// The same without compression.
StoredEntry to_stored_plain(Bytes content, const Box& box);
/// Throws Corrupt.
Bytes to_plain(Bytes stored, size_t plain_bytes);

struct PieceIndex {
  static constexpr size_t trailer_bytes = 32;
  std::vector<IndexEntry> entries;

  /// The index and the trailer, as they end the file.
  Bytes serialise() const;
  /// Throws Corrupt.
  static PieceIndex parse(ByteView tail);
  /// How much of the end of a file `parse` needs, from the file's last trailer_bytes. Throws Corrupt.
  static size_t tail_bytes(ByteView trailer, uint64_t file_bytes);

  uint64_t file_bytes() const;
  uint32_t seal() const;
  Box box() const;
};

}  // namespace halo
