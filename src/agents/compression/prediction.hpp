// The ways of predicting a word of a table, and the form in which the error is stored.
#pragma once

#include <array>
#include <bit>

#include "agents/compression/word_table.hpp"

namespace halo::compression {

/// A row's *relative* is the last row before it in its group, or else the row above.
enum class Predictor : uint8_t {
  none,        ///< the word is stored as it is
  constant,    ///< the column's base
  above,       ///< the row before
  row_number,  ///< plus the base: for a link to a row nearby
  relative,
  left,    ///< the word before, in the same row
  scaled,  ///< the relative's binary32, times the ratio of the words to the left of the two
};
constexpr size_t predictors = 7;

/// Whether all that the predictor reads is known by then. The group column is coded first.
constexpr bool is_allowed(Predictor predictor, size_t column, bool is_group_column) {
  return predictor <= Predictor::row_number ||
         (!is_group_column && (predictor == Predictor::relative || column != 0));
}

/// Only numbers of middling size take part, so no step can overflow, underflow or make a NaN, and every
/// processor rounds alike.
inline uint32_t scale(uint32_t word, uint32_t times, uint32_t over) {
  const auto is_middling = [](uint32_t bits) -> uint32_t { return (bits >> 23 & 0xff) - 87 <= 80 ? 1 : 0; };
  if ((is_middling(word) & is_middling(times) & is_middling(over)) == 0) return word;
  return std::bit_cast<uint32_t>(std::bit_cast<float>(word) * std::bit_cast<float>(times) /
                                 std::bit_cast<float>(over));
}

/// A word that is to be predicted.
struct Place {
  const uint32_t* word = nullptr;
  uint32_t row = 0;
  size_t columns = 0;
  size_t to_relative = 0;  ///< how many words before this one the relative's is
};

/// Calls `work` with a function from a Place to the prediction, so that its loop has no switch in it.
template <class Work>
[[gnu::always_inline]] inline void with_predictor(Predictor predictor, uint32_t base, const Work& work) {
  switch (predictor) {
    case Predictor::none:
    case Predictor::constant:
      return work([base](const Place&) { return base; });
    case Predictor::above:
      return work([](const Place& at) { return *(at.word - at.columns); });
    case Predictor::row_number:
      return work([base](const Place& at) { return base + at.row; });
    case Predictor::relative:
      return work([](const Place& at) { return *(at.word - at.to_relative); });
    case Predictor::left:
      return work([](const Place& at) { return at.word[-1]; });
    case Predictor::scaled:
      return work([](const Place& at) {
        const uint32_t* relative = at.word - at.to_relative;
        return scale(relative[0], at.word[-1], relative[-1]);
      });
  }
}

/// The low 31 bits are subtracted, and the difference is folded so that its sign is the lowest bit. The
/// symbol is the width of that, plus 32 if the top bits differ: a float of the other sign is then still near.
struct Residual {
  static constexpr uint32_t zero_symbol = 64;  ///< the word is 0, whatever was predicted

  uint32_t symbol = 0;
  uint32_t bits = 0;  ///< of the folded difference, below its highest

  static constexpr uint32_t bit_count(uint32_t symbol) { return std::max(symbol % 32, 1U) - 1; }

  static Residual of(uint32_t word, uint32_t predicted) {
    const uint32_t doubled = (word - predicted) << 1;
    const uint32_t folded = (doubled ^ (0 - (doubled >> 31))) & 0x7fffffff;
    const auto width = static_cast<uint32_t>(31 - std::countl_zero(2 * folded + 1));
    const uint32_t if_not_zero = word != 0 ? UINT32_MAX : 0;  // a branch would often be mispredicted
    return {((width + 32 * ((word ^ predicted) >> 31)) & if_not_zero) | (zero_symbol & ~if_not_zero),
            (folded ^ (1U << width >> 1)) & if_not_zero};
  }

  /// `more_bits` begins with its bits.
  static Residual read(uint32_t symbol, uint32_t more_bits) {
    return {symbol, more_bits & meanings[symbol].bits};
  }

  uint32_t word(uint32_t predicted) const {
    const Meaning& meaning = meanings[symbol];
    const uint32_t folded = bits | meaning.highest;
    const uint32_t low = (predicted + (folded >> 1 ^ (0 - (folded & 1)))) & 0x7fffffff;
    return (low | ((predicted & 0x80000000) ^ meaning.flipped)) & meaning.kept;
  }

 private:
  /// Masks that depend only on the symbol.
  struct Meaning {
    uint32_t bits, highest, flipped, kept;
  };
  static constexpr auto meanings = [] {
    std::array<Meaning, zero_symbol + 1> all{};
    for (uint32_t index = 0; index < zero_symbol; ++index) {
      const uint32_t highest = 1U << index % 32 >> 1;
      all[index] = {std::max(highest, 1U) - 1, highest, index / 32 << 31, UINT32_MAX};
    }
    return all;
  }();
};

}  // namespace halo::compression
