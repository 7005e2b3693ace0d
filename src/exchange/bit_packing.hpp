// Signed 32-bit numbers, packed eight at a time into as many bytes as each has bits.
// There is one function for each width, so that every shift is a constant.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/bytes.hpp"

namespace halo::bit_packing {

constexpr size_t widest = 32;
/// Packing may write this many bytes past its end, and unpacking may read as many before its start.
constexpr size_t margin_bytes = 8;

/// Has as many bits as `value` needs as a signed number. Works on vectors too.
template <class Word>
[[gnu::always_inline]] inline void significant_bits(const Word& value, Word& bits) {
  bits = value ^ (value << 1);
}

/// Packs the low bits of `octets` times eight values, which lie `Stride` words apart.
template <size_t Width, size_t Stride>
void pack(const uint32_t* values, size_t octets, std::byte* out) {
  for (; octets > 0; --octets, values += 8 * Stride, out += Width) {
    uint64_t word = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) {
      const uint64_t value = values[index * Stride] & ((uint64_t{1} << Width) - 1);
      const size_t shift = index * Width % 64;
      word |= value << shift;
      if (shift + Width >= 64) {
        store(out + index * Width / 64 * 8, word);
        word = value >> (64 - shift) % 64;
      }
    }
    if (Width % 8 != 0) store(out + Width / 8 * 8, word);
  }
}

/// Adds the packed values to words that lie `stride_bytes` apart.
template <size_t Width>
void unpack_and_add(const std::byte* in, size_t octets, std::byte* words, size_t stride_bytes) {
  for (; octets > 0; --octets, in += Width) {
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index, words += stride_bytes) {
      const size_t end_bit = (index + 1) * Width;
      const size_t end_byte = (end_bit + 7) / 8;
      const auto top = static_cast<int64_t>(load<uint64_t>(in + end_byte - 8) << (end_byte * 8 - end_bit));
      store(words, load<uint32_t>(words) + static_cast<uint32_t>(top >> (64 - Width)));
    }
  }
}

/// Both tables are indexed by the width less one.
template <size_t Stride>
inline constexpr auto packers = []<size_t... Less>(std::index_sequence<Less...>) {
  return std::array{&pack<Less + 1, Stride>...};
}
(std::make_index_sequence<widest>());

inline constexpr auto unpackers = []<size_t... Less>(std::index_sequence<Less...>) {
  return std::array{&unpack_and_add<Less + 1>...};
}
(std::make_index_sequence<widest>());

}  // namespace halo::bit_packing
