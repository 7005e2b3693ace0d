#include "base/checksum.hpp"

#include <xxhash.h>

// Has the library choose its vector instructions at run time. The bits are the same.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

namespace halo {

uint64_t checksum(ByteView bytes) {
  const uint64_t sum = XXH3_64bits(bytes.data(), bytes.size());
#if defined(__x86_64__)
  // The library leaves the upper halves of the vector registers in use, which slows all later scalar
  // arithmetic.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return sum;
}

Bytes with_checksum(ByteView body) {
  Bytes bytes;
  put(bytes, checksum(body));
  bytes.append(body);
  return bytes;
}

std::optional<ByteView> checked_body(ByteView bytes) {
  if (bytes.size() < sizeof(uint64_t)) return std::nullopt;
  const ByteView body = bytes.subspan(sizeof(uint64_t));
  return Reader(bytes).get<uint64_t>() == checksum(body) ? std::optional(body) : std::nullopt;
}

}  // namespace halo
