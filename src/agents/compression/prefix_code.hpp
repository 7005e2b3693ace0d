// Huffman codes for the few symbols of a column of words.
#pragma once

#include <array>

#include "base/bytes.hpp"

namespace halo::compression {

constexpr size_t symbols = 65;
constexpr uint32_t longest_code = 10;

using SymbolCounts = std::array<uint32_t, symbols>;

/// Every symbol has a code, so a sample is enough to choose one. The lengths determine it.
struct PrefixCode {
  static constexpr size_t stored_bytes = (symbols + 1) / 2;

  std::array<uint8_t, symbols> lengths{};

  static PrefixCode fitted_to(const SymbolCounts& counts);
  /// Throws Corrupt unless every string of bits begins with exactly one code.
  static PrefixCode read(Reader& in);
  void write(Bytes& out) const;

  /// Each with its first bit lowest.
  std::array<uint16_t, symbols> codes() const;
};

}  // namespace halo::compression
