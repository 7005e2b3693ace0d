#include "agents/compression/tile_residuals.hpp"

#include <halo/detail/abi.hpp>

// No vector is passed to or from a function that is not inlined.
#pragma GCC diagnostic ignored "-Wpsabi"

namespace halo::compression {
namespace {

constexpr size_t vector_bytes = TileResiduals::lanes * sizeof(uint32_t);
using Words [[gnu::vector_size(vector_bytes)]] = uint32_t;
using Integers [[gnu::vector_size(vector_bytes)]] = int32_t;
using Floats [[gnu::vector_size(vector_bytes)]] = float;

[[gnu::always_inline]] inline Words words_at(const uint32_t* first) {
  Words words;
  std::memcpy(&words, first, sizeof words);
  return words;
}

[[gnu::always_inline]] inline Words are_middling(const Words& bits) {
  return Words((bits >> 23 & 0xff) - 87 <= 80);
}

/// Lanes that take no part compute with ones, since a denormal would be slow.
[[gnu::always_inline]] inline Words scale(const Words& word, const Words& times, const Words& over) {
  const Words takes_part = are_middling(word) & are_middling(times) & are_middling(over);
  const Words ones = ~takes_part & std::bit_cast<uint32_t>(1.0F);
  const Floats scaled = Floats((word & takes_part) | ones) * Floats((times & takes_part) | ones) /
                        Floats((over & takes_part) | ones);
  return (Words(scaled) & takes_part) | (word & ~takes_part);
}

[[gnu::always_inline]] inline void store_residuals(const Words& word, const Words& predicted,
                                                   uint32_t* to_symbols, uint32_t* to_bits) {
  const Words doubled = (word - predicted) << 1;
  const Words folded = (doubled ^ (0 - (doubled >> 31))) & 0x7fffffff;
  // A float's exponent finds the highest bit. With the next bit cleared, rounding cannot raise it.
  const Words highest =
      Words(__builtin_convertvector(Integers(folded & ~(folded >> 1)), Floats)) & 0x7f800000;
  const Words width = ((highest >> 23) - 126) & Words(folded != 0);
  const Words is_zero = Words(word == 0);
  const Words symbol =
      ((width + ((word ^ predicted) >> 31 << 5)) & ~is_zero) | (Residual::zero_symbol & is_zero);
  const Words bits = (folded ^ Words(__builtin_convertvector(Floats(highest), Integers))) & ~is_zero;
  std::memcpy(to_symbols, &symbol, sizeof symbol);
  std::memcpy(to_bits, &bits, sizeof bits);
}

}  // namespace

void TileResiduals::set_predictor(size_t column, Predictor predictor, uint32_t base) {
  Group& group = groups_[column / lanes];
  group.uses[static_cast<size_t>(predictor)][column % lanes] = UINT32_MAX;
  const bool has_base = predictor == Predictor::constant || predictor == Predictor::row_number;
  group.bases[column % lanes] = has_base ? base : 0;
  group.is_coded |= predictor != Predictor::none;
  group.is_scaled |= predictor == Predictor::scaled;
}

void TileResiduals::compute(const WordTable& table, const uint32_t* to_relatives, size_t first_row,
                            size_t end_row) {
  static_assert(lanes <= WordTable::margin_words);
  detail::with_simd(std::min(detail::widest_simd(), detail::Simd::avx2), [&] {
    for (size_t index = 0; index < groups_.size(); ++index) {
      if (!groups_[index].is_coded) continue;
      compute(groups_[index], table.row(0) + index * lanes, table.columns(), to_relatives, first_row,
              end_row);
    }
  });
}

void TileResiduals::compute(Group& group, const uint32_t* words, size_t columns, const uint32_t* to_relatives,
                            size_t first_row, size_t end_row) {
  const auto uses = [&](Predictor predictor) { return group.uses[static_cast<size_t>(predictor)].data(); };
  for (size_t row = first_row, out = 0; row < end_row; ++row, out += lanes) {
    const uint32_t *const own = words + row * columns, *const relative = own - to_relatives[row];
    Words predicted = words_at(group.bases.data());
    predicted += static_cast<uint32_t>(row) & words_at(uses(Predictor::row_number));
    predicted |= words_at(own - columns) & words_at(uses(Predictor::above));
    predicted |= words_at(relative) & words_at(uses(Predictor::relative));
    predicted |= words_at(own - 1) & words_at(uses(Predictor::left));
    if (group.is_scaled) {
      predicted |= scale(words_at(relative), words_at(own - 1), words_at(relative - 1)) &
                   words_at(uses(Predictor::scaled));
    }
    store_residuals(words_at(own), predicted, &group.symbols[out], &group.bits[out]);
  }
}

}  // namespace halo::compression
