#include "checkpoint/shard_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "agents/compression/lz4.hpp"
#include "base/checksum.hpp"
#include "checkpoint/window_sums.hpp"

namespace halo {
namespace {

struct Trailer {
  std::array<char, 8> magic{'h', 'a', 'l', 'o', 'p', 'i', 'e', 'c'};
  uint32_t version = shard_version;
  uint32_t entries = 0;
  uint64_t file_bytes = 0;
  uint64_t checksum = 0;  ///< of the index and the fields above
};
static_assert(sizeof(Trailer) == ShardIndex::trailer_bytes && sizeof(IndexEntry) == 64);

constexpr size_t max_entries = max_blob_bytes / sizeof(IndexEntry);

/// The first byte of a compressed chunk, and what stands in its place if window sums follow.
constexpr std::byte mark_of_compressed{0}, mark_of_sums{1};

StoredEntry entry_of(Bytes stored, size_t plain_bytes, const Box& box) {
  HALO_CHECK(plain_bytes <= max_blob_bytes);
  return {{static_cast<uint32_t>(stored.size()), static_cast<uint32_t>(plain_bytes), checksum(stored), box},
          std::move(stored)};
}

}  // namespace

void check_version(uint32_t version, uint32_t newest) {
  if (version == 0 || version > newest) {
    throw Corrupt(fmt::format("the checkpoint has format {}, and this halo reads only formats 1 to {}",
                              version, newest));
  }
}

uint64_t most_stored_bytes(uint64_t plain_bytes) {
  return plain_bytes + plain_bytes * 2 * sizeof(WindowSum) / sum_window_bytes;
}

StoredEntry to_stored(CompressedChunk chunk) {
  Bytes& stored = chunk.bytes;
  if (stored.size() > sum_window_bytes) {
    // The length must tell whether it is compressed.
    if (with_window_sums(stored.size()) < chunk.plain_bytes) {
      stored[0] = mark_of_sums;
    } else {
      stored = decompress_chunk(std::move(stored), chunk.plain_bytes);
    }
    append_window_sums(stored);
  }
  return entry_of(std::move(stored), chunk.plain_bytes, chunk.box);
}

StoredEntry to_stored(const Bytes& content, const Box& box) {
  Bytes stored;
  compression::append_lz4_or_plain(content, stored);
  return entry_of(std::move(stored), content.size(), box);
}

StoredEntry to_stored_plain(Bytes content, const Box& box) {
  const size_t bytes = content.size();
  return entry_of(std::move(content), bytes, box);
}

Bytes to_plain(Bytes stored, size_t plain_bytes) {
  if ((stored.size() > plain_bytes && stored.size() != with_window_sums(plain_bytes)) ||
      plain_bytes > max_blob_bytes)
    throw Corrupt("an entry has a wrong length");
  if (stored.size() > plain_bytes) stored.resize(plain_bytes);
  if (stored.size() < plain_bytes && !stored.empty() && stored[0] == mark_of_sums) {
    stored[0] = mark_of_compressed;
    stored.resize(without_window_sums(stored.size()));
  }
  return decompress_chunk(std::move(stored), plain_bytes);
}

Bytes ShardIndex::serialise() const {
  Bytes out(std::as_bytes(std::span(entries)));
  put(out, Trailer{.entries = static_cast<uint32_t>(entries.size()), .file_bytes = file_bytes()});
  const size_t covered = out.size() - sizeof(uint64_t);
  store(&out[covered], checksum(ByteView(out).first(covered)));
  return out;
}

size_t ShardIndex::tail_bytes(ByteView trailer_view, uint64_t file_bytes) {
  const auto trailer = Reader(trailer_view).get<Trailer>();
  if (trailer.magic != Trailer().magic) throw Corrupt("a shard does not end in a trailer");
  check_version(trailer.version, shard_version);
  const size_t bytes = claimed_tail_bytes(trailer_view);
  if (trailer.file_bytes != file_bytes || trailer.entries > max_entries || bytes > file_bytes) {
    throw Corrupt("a shard's trailer does not fit its length");
  }
  return bytes;
}

size_t ShardIndex::claimed_tail_bytes(ByteView trailer) {
  return Reader(trailer).get<Trailer>().entries * sizeof(IndexEntry) + sizeof(Trailer);
}

ShardIndex ShardIndex::parse(ByteView tail) {
  Reader in(tail);
  Reader entries(in.take(tail.size() - sizeof(Trailer)));
  const auto trailer = in.get<Trailer>();
  if (tail_bytes(tail.last(sizeof trailer), trailer.file_bytes) != tail.size() ||
      trailer.checksum != checksum(tail.first(tail.size() - sizeof(uint64_t)))) {
    throw Corrupt("a shard's index is damaged");
  }
  ShardIndex index;
  while (entries.left() != 0) {
    const IndexEntry& entry = index.entries.emplace_back(entries.get<IndexEntry>());
    if (entry.stored_bytes > most_stored_bytes(entry.plain_bytes) || entry.plain_bytes > max_blob_bytes) {
      throw Corrupt("an entry has an impossible length");
    }
  }
  if (index.file_bytes() != trailer.file_bytes) throw Corrupt("a shard's index does not fit its length");
  return index;
}

uint64_t ShardIndex::file_bytes() const {
  uint64_t bytes = sizeof(Trailer);
  for (const IndexEntry& entry : entries) bytes += entry.stored_bytes + sizeof entry;
  return bytes;
}

uint32_t ShardIndex::index_checksum() const {
  return static_cast<uint32_t>(checksum(std::as_bytes(std::span(entries))));
}

Box ShardIndex::box() const {
  Box all;
  for (const IndexEntry& entry : entries) all = hull(all, entry.box);
  return all;
}

}  // namespace halo
