#include "agents/compression/prefix_code.hpp"

#include <numeric>

namespace halo::compression {
namespace {

constexpr auto reversed_codes = [] {
  std::array<uint16_t, size_t{1} << longest_code> table{};
  for (size_t code = 1; code < table.size(); ++code)
    table[code] = table[code / 2] / 2 | code % 2 << (longest_code - 1);
  return table;
}();

/// Huffman's method with two queues: the leaves by weight, and the inner nodes as they are made.
std::array<uint8_t, symbols> huffman_lengths(const SymbolCounts& weights) {
  constexpr size_t nodes = 2 * symbols - 1;
  std::array<uint64_t, symbols> leaves{};
  for (size_t symbol = 0; symbol < symbols; ++symbol)
    leaves[symbol] = uint64_t{weights[symbol]} << 8 | symbol;
  std::ranges::sort(leaves);

  std::array<uint64_t, nodes> weight{};
  std::array<size_t, nodes> parent{};
  for (size_t leaf = 0; leaf < symbols; ++leaf) weight[leaf] = leaves[leaf] >> 8;
  for (size_t leaf = 0, inner = symbols, made = symbols; made < nodes; ++made) {
    for (int child = 0; child < 2; ++child) {
      const bool takes_leaf = leaf < symbols && (inner == made || weight[leaf] <= weight[inner]);
      const size_t lightest = takes_leaf ? leaf++ : inner++;
      weight[made] += weight[lightest];
      parent[lightest] = made;
    }
  }

  std::array<uint8_t, nodes> depth{};
  for (size_t node = nodes - 1; node-- > 0;) depth[node] = depth[parent[node]] + 1;
  std::array<uint8_t, symbols> lengths{};
  for (size_t leaf = 0; leaf < symbols; ++leaf) lengths[leaves[leaf] & 0xff] = depth[leaf];
  return lengths;
}

}  // namespace

/// Rare symbols are taken to be ever less rare, until no code is too long.
PrefixCode PrefixCode::fitted_to(const SymbolCounts& counts) {
  const uint32_t total = std::accumulate(counts.begin(), counts.end(), 0U);
  for (uint32_t least = std::max(total, 1U);; least *= 2) {
    SymbolCounts weights{};
    for (size_t symbol = 0; symbol < symbols; ++symbol)
      weights[symbol] = std::max(counts[symbol] << longest_code, least);
    const PrefixCode code{huffman_lengths(weights)};
    if (std::ranges::max(code.lengths) <= longest_code) return code;
  }
}

PrefixCode PrefixCode::read(Reader& in) {
  const ByteView nibbles = in.take(stored_bytes);
  PrefixCode code;
  uint32_t covered = 0;
  for (size_t symbol = 0; symbol < symbols; ++symbol) {
    const auto length = static_cast<uint8_t>(nibbles[symbol / 2] >> symbol % 2 * 4 & std::byte{15});
    if (length == 0 || length > longest_code) throw Corrupt("a code has an impossible length");
    code.lengths[symbol] = length;
    covered += 1U << (longest_code - length);
  }
  if (covered != 1U << longest_code) throw Corrupt("a code is ambiguous or has gaps");
  return code;
}

void PrefixCode::write(Bytes& out) const {
  for (size_t symbol = 0; symbol < symbols; symbol += 2)
    put(out, static_cast<uint8_t>(lengths[symbol] | (symbol + 1 < symbols ? lengths[symbol + 1] << 4 : 0)));
}

std::array<uint16_t, symbols> PrefixCode::codes() const {
  std::array<uint16_t, symbols> codes{};
  // Each length's next code, filled up to `longest_code` bits.
  std::array<uint32_t, longest_code + 2> next{};
  for (const uint8_t length : lengths) next[length + 1] += 1U << (longest_code - length);
  std::partial_sum(next.begin(), next.end(), next.begin());
  for (size_t symbol = 0; symbol < symbols; ++symbol) {
    codes[symbol] = reversed_codes[next[lengths[symbol]]];
    next[lengths[symbol]] += 1U << (longest_code - lengths[symbol]);
  }
  return codes;
}

}  // namespace halo::compression
