// Puts sound bytes together from copies that are damaged in different places.
//
// Where two copies differ, one of them is wrong. Their differences are taken as a few stretches, and each
// choice of a copy for each stretch is held against the checksum. So what comes out is never a guess.
// A chunk has a sum for each window (window_sums.hpp), so each window may have a few stretches of its own.
#pragma once

#include <optional>
#include <span>

#include "checkpoint/manifest.hpp"
#include "checkpoint/shard_format.hpp"

namespace halo {

/// `versions` are what the copies have of the entry, which begins at `offset`. They may be cut short.
std::optional<Bytes> splice_entry(const IndexEntry& entry, uint64_t offset, std::span<const Bytes> versions);

/// How many of a shard's last bytes `splice_index` needs.
uint64_t bytes_around_index(const Shard& shard);
/// `versions` are what the copies have of those.
std::optional<ShardIndex> splice_index(const Shard& shard, std::span<const Bytes> versions);

/// The same for whole files.
std::optional<Bytes> splice_file(const Shard& shard, std::span<const Bytes> files);

}  // namespace halo
