// Checksums against accidents (xxHash). They are no defence against an attacker.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace halo {

uint64_t checksum(ByteView bytes);

}  // namespace halo
