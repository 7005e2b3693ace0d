#include "checkpoint/piece_format.hpp"

#include <fmt/format.h>
#include <lz4.h>

#include <algorithm>
#include <array>

#include "base/checksum.hpp"

namespace halo {
namespace {

struct Trailer {
  std::array<char, 8> magic{'h', 'a', 'l', 'o', 'p', 'i', 'e', 'c'};
  uint32_t version = checkpoint_version;
  uint32_t entries = 0;
  uint64_t file_bytes = 0;
  uint64_t checksum = 0;  ///< of the index and the fields above
};
static_assert(sizeof(Trailer) == PieceIndex::trailer_bytes && sizeof(IndexEntry) == 64);

constexpr size_t max_entries = max_blob_bytes / sizeof(IndexEntry);

/// Returns no bytes unless it takes less than `share` of the room. Valid until this thread's next call.
ByteView compress(ByteView content, double share) {
  thread_local Bytes out;  // fresh pages would cost a third as much again
  out.resize(static_cast<size_t>(share * static_cast<double>(content.size())));
  out.resize(LZ4_compress_default(text_of(content).data(), reinterpret_cast<char*>(out.data()),
                                  static_cast<int>(content.size()), static_cast<int>(out.size())));
  return out;
}

/// Compressing costs more than it spares the network and two disks unless a sample gets below this:
/// journal/save-cost.md.
constexpr double paying_share = 0.75;

/// Tries a little from the middle, where a parcel has its records.
bool looks_compressible(ByteView content) {
  constexpr size_t sample_bytes = 8192;
  return content.size() >= 2 * sample_bytes &&
         !compress(content.subspan(content.size() / 2, sample_bytes), paying_share).empty();
}

}  // namespace

void check_version(uint32_t version) {
  if (version != checkpoint_version) {
    throw Corrupt(fmt::format("the checkpoint has format {}, and this halo reads only format {}", version,
                              checkpoint_version));
  }
}

StoredEntry to_stored(Bytes content, const Box& box) {
  HALO_CHECK(content.size() <= max_blob_bytes);
  const auto plain_bytes = static_cast<uint32_t>(content.size());
  if (const ByteView smaller = looks_compressible(content) ? compress(content, 0.9) : ByteView();
      !smaller.empty()) {
    content.clear();
    content.append(smaller);
  }
  return {{static_cast<uint32_t>(content.size()), plain_bytes, checksum(content), box}, std::move(content)};
}

StoredEntry to_stored_plain(Bytes content, const Box& box) {
  HALO_CHECK(content.size() <= max_blob_bytes);
  const auto bytes = static_cast<uint32_t>(content.size());
  return {{bytes, bytes, checksum(content), box}, std::move(content)};
}

Bytes to_plain(Bytes stored, size_t plain_bytes) {
  if (stored.size() == plain_bytes) return stored;
  if (stored.size() > plain_bytes || plain_bytes > max_blob_bytes)
    throw Corrupt("an entry has a wrong length");
  Bytes plain(plain_bytes);
  const int size = static_cast<int>(plain_bytes);
  if (LZ4_decompress_safe(text_of(stored).data(), reinterpret_cast<char*>(plain.data()),
                          static_cast<int>(stored.size()), size) != size) {
    throw Corrupt("an entry cannot be decompressed");
  }
  return plain;
}

Bytes PieceIndex::serialise() const {
  Bytes out(std::as_bytes(std::span(entries)));
  put(out, Trailer{.entries = static_cast<uint32_t>(entries.size()), .file_bytes = file_bytes()});
  const size_t covered = out.size() - sizeof(uint64_t);
  store(&out[covered], checksum(ByteView(out).first(covered)));
  return out;
}

size_t PieceIndex::tail_bytes(ByteView trailer_view, uint64_t file_bytes) {
  const auto trailer = Reader(trailer_view).get<Trailer>();
  if (trailer.magic != Trailer().magic) throw Corrupt("a piece does not end in a trailer");
  check_version(trailer.version);
  const size_t bytes = trailer.entries * sizeof(IndexEntry) + sizeof(Trailer);
  if (trailer.file_bytes != file_bytes || trailer.entries > max_entries || bytes > file_bytes) {
    throw Corrupt("a piece's trailer does not fit its length");
  }
  return bytes;
}

PieceIndex PieceIndex::parse(ByteView tail) {
  Reader in(tail);
  Reader entries(in.take(tail.size() - sizeof(Trailer)));
  const auto trailer = in.get<Trailer>();
  if (tail_bytes(tail.last(sizeof trailer), trailer.file_bytes) != tail.size() ||
      trailer.checksum != checksum(tail.first(tail.size() - sizeof(uint64_t)))) {
    throw Corrupt("a piece's index is damaged");
  }
  PieceIndex index;
  while (entries.left() != 0) {
    const IndexEntry& entry = index.entries.emplace_back(entries.get<IndexEntry>());
    if (entry.stored_bytes > entry.plain_bytes || entry.plain_bytes > max_blob_bytes) {
      throw Corrupt("an entry has an impossible length");
    }
  }
  if (index.file_bytes() != trailer.file_bytes) throw Corrupt("a piece's index does not fit its length");
  return index;
}

uint64_t PieceIndex::file_bytes() const {
  uint64_t bytes = sizeof(Trailer);
  for (const IndexEntry& entry : entries) bytes += entry.stored_bytes + sizeof entry;
  return bytes;
}

uint32_t PieceIndex::seal() const {
  return static_cast<uint32_t>(checksum(std::as_bytes(std::span(entries))));
}

Box PieceIndex::box() const {
  Box all;
  for (const IndexEntry& entry : entries) all = hull(all, entry.box);
  return all;
}

}  // namespace halo
