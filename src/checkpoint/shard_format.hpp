// A shard on disk: its entries side by side, then their index, then a trailer.
// docs/checkpoint-format.md gives every byte.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "agents/compression/compressed_chunk.hpp"
#include "base/bytes.hpp"
#include "space/domain.hpp"

namespace halo {

/// Is in each manifest. Changes with the layout of shards, chunks or manifests, and with the digest.
constexpr uint32_t checkpoint_version = 3;
/// Is in each shard, and changes only with the index or the trailer, which a copy must repeat byte for byte.
constexpr uint32_t shard_version = 1;

/// Throws Corrupt unless `version` is from 1 to `newest`.
void check_version(uint32_t version, uint32_t newest);

constexpr size_t max_blob_bytes = size_t{48} << 20;

/// One chunk or blob in a shard.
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

/// Of one entry, or of several together.
uint64_t most_stored_bytes(uint64_t plain_bytes);

/// Adds the sums of window_sums.hpp, unless it is short, and takes the checksum.
StoredEntry to_stored(CompressedChunk chunk);
/// For a blob, of at most max_blob_bytes: compresses it first, if that pays.
StoredEntry to_stored(const Bytes& content, const Box& box);
/// The same without compression.
StoredEntry to_stored_plain(Bytes content, const Box& box);
/// Throws Corrupt.
Bytes to_plain(Bytes stored, size_t plain_bytes);

struct ShardIndex {
  static constexpr size_t trailer_bytes = 32;
  std::vector<IndexEntry> entries;

  /// The index and the trailer, as they end the file.
  Bytes serialise() const;
  /// Throws Corrupt.
  static ShardIndex parse(ByteView tail);
  /// How much of the end of a file `parse` needs, from the file's last trailer_bytes. Throws Corrupt.
  static size_t tail_bytes(ByteView trailer, uint64_t file_bytes);
  /// The same of a trailer that may be damaged, with no check.
  static size_t claimed_tail_bytes(ByteView trailer);

  uint64_t file_bytes() const;
  uint32_t index_checksum() const;
  Box box() const;
};

}  // namespace halo
