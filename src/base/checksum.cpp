#include "base/checksum.hpp"

#include <xxhash.h>

namespace halo {

uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace halo
