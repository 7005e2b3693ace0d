// Checksums against accidents (xxHash). They are no defence against an attacker.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace halo {

uint64_t checksum(ByteView bytes);

/// The checksum of `body`, and then `body`: the form of small files that are written whole.
Bytes with_checksum(ByteView body);
/// The `body` that is part of `bytes`, or nothing if they are damaged.
std::optional<ByteView> checked_body(ByteView bytes);

}  // namespace halo
