#include "agents/recorded/sample.hpp"

// A frame hashes every id, and a call into the library costs several times as much as the hash.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace halo {

bool in_sample(Id agent, double share) { return first_in_sample({&agent, 1}, share) == 0; }

size_t first_in_sample(std::span<const Id> ids, double share) {
  if (share >= 1) return 0;
  const auto limit = static_cast<uint64_t>(share * 0x1p64);
  size_t index = 0;
  while (index < ids.size() && XXH3_64bits(&ids[index], sizeof(Id)) >= limit) ++index;
  return index;
}

}  // namespace halo
