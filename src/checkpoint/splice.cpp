#include "checkpoint/splice.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <set>

#include "base/checksum.hpp"

namespace halo {
namespace {

/// Enough for 65,000 entries.
constexpr uint64_t most_index_bytes = 4 << 20;

using IsSound = std::function<bool(ByteView)>;

/// Each more doubles the number of checksums to take, so a long entry gets fewer.
size_t most_stretches(size_t bytes) {
  return std::clamp(29 - static_cast<int>(std::bit_width(bytes)), 6, 12);
}

/// The bounds of the stretches: both ends, and the ends of the longest gaps between differences.
std::vector<size_t> bounds_of_stretches(ByteView one, ByteView other) {
  std::set<std::pair<size_t, size_t>> gaps;  // length and end
  std::optional<size_t> last;
  for (size_t at = 0; at < one.size(); ++at) {
    if (one[at] == other[at]) continue;
    if (last) gaps.emplace(at - *last, at);
    if (gaps.size() == most_stretches(one.size())) gaps.erase(gaps.begin());
    last = at;
  }
  std::vector<size_t> bounds{0, one.size()};
  for (const auto& [length, end] : gaps) bounds.push_back(end);
  std::ranges::sort(bounds);
  return bounds;
}

std::optional<Bytes> splice_two(ByteView one, ByteView other, const IsSound& is_sound) {
  // Zeros are what a disk most often has in place of what it has lost.
  Bytes filled(one);
  for (size_t at = 0; at < one.size(); ++at) {
    if (one[at] == std::byte{0}) filled[at] = other[at];
  }
  if (is_sound(filled)) return filled;

  const std::vector<size_t> bounds = bounds_of_stretches(one, other);
  const size_t stretches = bounds.size() - 1;
  for (size_t choice = 0; choice < size_t{1} << stretches; ++choice) {
    Bytes spliced;
    for (size_t stretch = 0; stretch < stretches; ++stretch) {
      const ByteView from = (choice >> stretch & 1) != 0 ? other : one;
      spliced.append(from.subspan(bounds[stretch], bounds[stretch + 1] - bounds[stretch]));
    }
    if (is_sound(spliced)) return spliced;
  }
  return std::nullopt;
}

std::optional<Bytes> splice(std::span<const Bytes> versions, size_t size, const IsSound& is_sound) {
  std::vector<Bytes> padded;
  for (const Bytes& version : versions) {
    Bytes& bytes = padded.emplace_back(size);
    std::ranges::fill(bytes, std::byte{0});
    std::copy_n(version.begin(), std::min(size, version.size()), bytes.begin());
    if (is_sound(bytes)) return std::move(bytes);
  }
  for (size_t one = 0; one < padded.size(); ++one) {
    for (size_t other = 0; other < one; ++other) {
      if (std::optional<Bytes> sound = splice_two(padded[one], padded[other], is_sound)) return sound;
    }
  }
  return std::nullopt;
}

std::vector<Bytes> parts_of(std::span<const Bytes> files, uint64_t offset, uint64_t count) {
  std::vector<Bytes> parts;
  for (const ByteView file : files) {
    const ByteView rest = file.subspan(std::min(offset, file.size()));
    parts.emplace_back(rest.first(std::min(count, rest.size())));
  }
  return parts;
}

}  // namespace

std::optional<Bytes> splice_entry(const IndexEntry& entry, std::span<const Bytes> versions) {
  return splice(versions, entry.stored_bytes,
                [&](ByteView bytes) { return checksum(bytes) == entry.checksum; });
}

uint64_t bytes_around_index(const Piece& piece) { return std::min(piece.bytes, most_index_bytes); }

std::optional<PieceIndex> splice_index(const Piece& piece, std::span<const Bytes> versions) {
  PieceIndex index;
  const auto ends_in_index = [&](ByteView end) {
    if (end.size() < PieceIndex::trailer_bytes) return false;
    try {
      const size_t tail_bytes = PieceIndex::tail_bytes(end.last(PieceIndex::trailer_bytes), piece.bytes);
      if (tail_bytes > end.size()) return false;
      index = PieceIndex::parse(end.last(tail_bytes));
    } catch (const Corrupt&) {
      return false;
    }
    return index.seal() == piece.seal;
  };
  if (!splice(versions, bytes_around_index(piece), ends_in_index)) return std::nullopt;
  return index;
}

std::optional<Bytes> splice_file(const Piece& piece, std::span<const Bytes> files) {
  const uint64_t last = bytes_around_index(piece);
  const std::optional<PieceIndex> index = splice_index(piece, parts_of(files, piece.bytes - last, last));
  if (!index) return std::nullopt;
  Bytes file;
  for (const IndexEntry& entry : index->entries) {
    const std::optional<Bytes> stored = splice_entry(entry, parts_of(files, file.size(), entry.stored_bytes));
    if (!stored) return std::nullopt;
    file.append(*stored);
  }
  file.append(index->serialise());
  return file;
}

}  // namespace halo
