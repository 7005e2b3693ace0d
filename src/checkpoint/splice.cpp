#include "checkpoint/splice.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <map>
#include <set>

#include "base/checksum.hpp"
#include "checkpoint/window_sums.hpp"

namespace halo {
namespace {

/// Enough for 65,000 entries.
constexpr uint64_t most_index_bytes = 4 << 20;
constexpr size_t sector_bytes = 512;

using IsSound = std::function<bool(ByteView)>;

/// Each more doubles the number of checksums to take, so a long entry gets fewer.
size_t most_stretches(size_t bytes) {
  return std::clamp(29 - static_cast<int>(std::bit_width(bytes)), 6, 16);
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

/// The same with a stretch for each sector that differs: two that are spoilt may meet, and leave no gap.
std::vector<size_t> bounds_of_sectors(ByteView one, ByteView other, uint64_t offset) {
  std::vector<size_t> bounds;
  for (size_t at = 0; at < one.size(); ++at) {
    if (one[at] == other[at]) continue;
    bounds.push_back(at);
    at += sector_bytes - 1 - (offset + at) % sector_bytes;
  }
  bounds.push_back(one.size());
  return bounds;
}

/// Each choice differs from the one before in a single stretch.
std::optional<Bytes> try_choices(ByteView one, ByteView other, const std::vector<size_t>& bounds,
                                 const IsSound& is_sound) {
  const size_t stretches = bounds.size() - 1;
  if (stretches > most_stretches(one.size())) return std::nullopt;
  Bytes spliced(one);
  for (size_t count = 1; count < size_t{1} << stretches; ++count) {
    const int stretch = std::countr_zero(count);
    const ByteView from = (count >> stretch & 2) == 0 ? other : one;
    std::ranges::copy(from.first(bounds[stretch + 1]).subspan(bounds[stretch]),
                      spliced.data() + bounds[stretch]);
    if (is_sound(spliced)) return spliced;
  }
  return std::nullopt;
}

std::optional<Bytes> splice_two(ByteView one, ByteView other, uint64_t offset, const IsSound& is_sound) {
  // Zeros are what a disk most often has in place of what it has lost.
  Bytes filled(one);
  for (size_t at = 0; at < one.size(); ++at) {
    if (one[at] == std::byte{0}) filled[at] = other[at];
  }
  if (is_sound(filled)) return filled;
  if (auto sound = try_choices(one, other, bounds_of_sectors(one, other, offset), is_sound)) return sound;
  return try_choices(one, other, bounds_of_stretches(one, other), is_sound);
}

/// Each byte as most versions have it.
Bytes by_vote(std::span<const Bytes> versions) {
  Bytes voted = versions.front();
  for (size_t at = 0; at < voted.size(); ++at) {
    const auto votes = [&](std::byte value) {
      return std::ranges::count_if(versions, [&](const Bytes& version) { return version[at] == value; });
    };
    for (const Bytes& version : versions) {
      if (version[at] != voted[at] && votes(version[at]) > votes(voted[at])) voted[at] = version[at];
    }
  }
  return voted;
}

/// What may stand at each of some places.
using Candidates = std::map<size_t, std::vector<Bytes>>;

void add_if_new(std::vector<Bytes>& known, ByteView bytes) {
  if (std::ranges::none_of(known, [&](ByteView one) { return std::ranges::equal(one, bytes); }))
    known.emplace_back(bytes);
}

/// Tries every way to put a candidate in each place, unless there are too many.
std::optional<Bytes> try_all(Bytes spliced, const Candidates& candidates, const IsSound& is_sound) {
  size_t choices = 1;
  for (const auto& [at, contents] : candidates) {
    choices *= contents.size();
    if (choices > size_t{1} << most_stretches(spliced.size())) return std::nullopt;
  }
  for (size_t choice = 0; choice < choices; ++choice) {
    size_t digits = choice;
    for (const auto& [at, contents] : candidates) {
      std::ranges::copy(contents[digits % contents.size()], &spliced[at]);
      digits /= contents.size();
    }
    if (is_sound(spliced)) return spliced;
  }
  return std::nullopt;
}

/// Takes each sector from any version, since no two of them may have enough.
std::optional<Bytes> by_sectors(std::span<const Bytes> versions, uint64_t offset, const IsSound& is_sound) {
  Candidates sectors;
  for (size_t at = 0, size = 0; at < versions.front().size(); at += size) {
    size = std::min(sector_bytes - (offset + at) % sector_bytes, versions.front().size() - at);
    for (const ByteView version : versions) add_if_new(sectors[at], version.subspan(at, size));
    if (sectors[at].size() == 1) sectors.erase(at);
  }
  return try_all(versions.front(), sectors, is_sound);
}

/// The versions are equally long, and begin at `offset` of their files.
std::optional<Bytes> splice(std::span<const Bytes> versions, uint64_t offset, const IsSound& is_sound) {
  if (const auto sound = std::ranges::find_if(versions, is_sound); sound != versions.end()) return *sound;
  if (versions.size() > 2) {
    if (Bytes voted = by_vote(versions); is_sound(voted)) return voted;
    if (auto sound = by_sectors(versions, offset, is_sound)) return sound;
  }
  for (size_t one = 0; one < versions.size(); ++one) {
    for (size_t other = 0; other < one; ++other) {
      if (auto sound = splice_two(versions[one], versions[other], offset, is_sound)) return sound;
    }
  }
  return std::nullopt;
}

/// Zeros stand for what a file lacks.
std::vector<Bytes> parts_of(std::span<const Bytes> files, uint64_t offset, uint64_t count) {
  std::vector<Bytes> parts;
  for (const ByteView file : files) {
    const ByteView rest = file.subspan(std::min(offset, file.size()));
    Bytes& part = parts.emplace_back(count);
    std::ranges::fill(part, std::byte{0});
    std::copy_n(rest.begin(), std::min(count, rest.size()), part.begin());
  }
  return parts;
}

/// The first content of the window at `at` that fits its sum, which may be damaged like all else, and that
/// `accept` takes. `size` is the entry's without its sums.
std::optional<Bytes> splice_window(std::span<const Bytes> versions, size_t size, uint64_t offset, size_t at,
                                   const IsSound& accept) {
  const std::vector<Bytes> sums =
      parts_of(versions, size + at / sum_window_bytes * sizeof(WindowSum), sizeof(WindowSum));
  const auto fits_sums = [&](ByteView window) {
    const auto sum = std::bit_cast<std::array<std::byte, sizeof(WindowSum)>>(window_sum(window));
    for (size_t byte = 0; byte < sum.size(); ++byte) {
      if (std::ranges::none_of(sums, [&](const Bytes& one) { return one[byte] == sum[byte]; })) return false;
    }
    return accept(window);
  };
  return splice(parts_of(versions, at, std::min(sum_window_bytes, size - at)), offset + at, fits_sums);
}

/// Takes the entry to end in window sums.
std::optional<Bytes> splice_windows(std::span<const Bytes> versions, size_t stored_bytes, uint64_t offset,
                                    const IsSound& is_sound) {
  const size_t size = without_window_sums(stored_bytes);
  Bytes first;
  for (size_t at = 0; at < size; at += sum_window_bytes) {
    const auto window = splice_window(versions, size, offset, at, [](ByteView) { return true; });
    if (!window) return std::nullopt;
    first.append(*window);
  }
  Bytes entry;
  const auto makes_entry = [&](ByteView windows) {
    entry = Bytes(windows);
    append_window_sums(entry);
    return is_sound(entry);
  };
  if (makes_entry(first)) return entry;
  // A sum is short, so a wrong window may have fitted by chance. Now all that fit are sought.
  Candidates fitting;
  for (size_t at = 0; at < size; at += sum_window_bytes) {
    splice_window(versions, size, offset, at, [&](ByteView window) {
      add_if_new(fitting[at], window);
      return false;
    });
    if (fitting[at].size() == 1) fitting.erase(at);
  }
  if (!try_all(std::move(first), fitting, makes_entry)) return std::nullopt;
  return entry;
}

/// How long the index and the trailer may be: as some version says, or else as long as all of `ends`.
std::set<size_t> lengths_of_tail(const Shard& shard, std::span<const Bytes> ends) {
  const size_t most = bytes_around_index(shard);
  std::set<size_t> lengths{most};
  for (const ByteView end : ends) {
    if (end.size() != most || most < ShardIndex::trailer_bytes) continue;
    lengths.insert(std::min(most, ShardIndex::claimed_tail_bytes(end.last(ShardIndex::trailer_bytes))));
  }
  return lengths;
}

}  // namespace

std::optional<Bytes> splice_entry(const IndexEntry& entry, uint64_t offset, std::span<const Bytes> versions) {
  const auto is_sound = [&](ByteView bytes) { return checksum(bytes) == entry.checksum; };
  const std::vector<Bytes> padded = parts_of(versions, 0, entry.stored_bytes);
  if (const auto sound = std::ranges::find_if(padded, is_sound); sound != padded.end()) return *sound;
  if (auto spliced = splice_windows(padded, entry.stored_bytes, offset, is_sound)) return spliced;
  return splice(padded, offset, is_sound);
}

uint64_t bytes_around_index(const Shard& shard) { return std::min(shard.bytes, most_index_bytes); }

std::optional<ShardIndex> splice_index(const Shard& shard, std::span<const Bytes> versions) {
  ShardIndex index;
  const auto ends_in_index = [&](ByteView end) {
    if (end.size() < ShardIndex::trailer_bytes) return false;
    try {
      const size_t tail_bytes = ShardIndex::tail_bytes(end.last(ShardIndex::trailer_bytes), shard.bytes);
      if (tail_bytes > end.size()) return false;
      index = ShardIndex::parse(end.last(tail_bytes));
    } catch (const Corrupt&) {
      return false;
    }
    return index.index_checksum() == shard.index_checksum;
  };
  for (const size_t bytes : lengths_of_tail(shard, versions)) {
    if (splice(parts_of(versions, bytes_around_index(shard) - bytes, bytes), shard.bytes - bytes,
               ends_in_index))
      return index;
  }
  return std::nullopt;
}

std::optional<Bytes> splice_file(const Shard& shard, std::span<const Bytes> files) {
  const uint64_t last = bytes_around_index(shard);
  const std::optional<ShardIndex> index = splice_index(shard, parts_of(files, shard.bytes - last, last));
  if (!index) return std::nullopt;
  Bytes file;
  for (const IndexEntry& entry : index->entries) {
    const std::optional<Bytes> stored =
        splice_entry(entry, file.size(), parts_of(files, file.size(), entry.stored_bytes));
    if (!stored) return std::nullopt;
    file.append(*stored);
  }
  file.append(index->serialise());
  return file;
}

}  // namespace halo
