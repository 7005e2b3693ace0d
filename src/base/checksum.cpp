#include "base/checksum.hpp"

#include <xxhash.h>

// Has the library choose its vector instructions at run time. The bits are the same.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

namespace halo {

uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace halo
