#include "step/ghost_forecast.hpp"

#include <array>
#include <bit>
#include <halo/detail/abi.hpp>

namespace halo {
namespace {

constexpr size_t word_bytes = sizeof(uint32_t), most_columns = 64;
constexpr size_t sampled_rows = 128, fewest_rows = 16;
constexpr uint32_t steps_between_choices = 64;
/// A column is taken on if that spares so many bits in a row, and dropped once it spares fewer than half.
constexpr int bits_worth_sparing = 2;

size_t columns_in(size_t row_bytes) { return std::min((row_bytes - sizeof(Id)) / word_bytes, most_columns); }

uint32_t id_word(const std::byte* row) {
  const Id id = load<Id>(row);
  return static_cast<uint32_t>(id.high + id.low);
}

/// Of a signed number.
int width_of(uint32_t difference) { return static_cast<int>(std::bit_width(difference ^ difference << 1)); }

}  // namespace

void GhostForecast::extrapolate(size_t row_bytes, ColumnSet columns, Bytes& rows) {
  if (std::bit_width(columns) > columns_in(row_bytes))
    throw Corrupt("a delta forecasts a column that does not exist");
  if (std::exchange(columns_, columns) != columns) last_ = {};
  if (columns == 0) return;
  std::array<uint16_t, most_columns> offsets{};
  size_t count = 0;
  for (; columns != 0; columns &= columns - 1)
    offsets[count++] = static_cast<uint16_t>(sizeof(Id) + word_bytes * std::countr_zero(columns));

  const size_t known_words = last_.size();
  last_.resize(rows.size() / row_bytes * (count + 1), 0);
  uint32_t* last = last_.data();
  for (std::byte *row = rows.data(), *const end = rows.end(); row != end; row += row_bytes) {
    detail::prefetch(row, 2048, 128);
    const bool is_known = static_cast<size_t>(last - last_.data()) < known_words;
    const uint32_t id = id_word(row), if_same = std::exchange(*last++, id) == id && is_known ? UINT32_MAX : 0;
    for (const uint16_t offset : std::span(offsets).first(count)) {
      const auto word = load<uint32_t>(row + offset);
      store(row + offset, word + ((word - std::exchange(*last++, word)) & if_same));
    }
  }
}

ColumnSet ForecastChoice::update(size_t row_bytes, ByteView before, ByteView after) {
  const uint32_t phase = steps_++ % steps_between_choices;
  if (phase == 0) older_.append(before.first(std::min(before.size(), sampled_rows * row_bytes)));
  if (phase != 1) return columns_;
  const Bytes older = std::exchange(older_, {});
  std::array<int, most_columns> spared{};
  int rows = 0;
  for (size_t at = 0; at < std::min({older.size(), before.size(), after.size()}); at += row_bytes) {
    const Id id = load<Id>(&after[at]);
    if (load<Id>(&older[at]) != id || load<Id>(&before[at]) != id) continue;
    ++rows;
    for (size_t column = 0; column < columns_in(row_bytes); ++column) {
      const size_t word = at + sizeof(Id) + column * word_bytes;
      const uint32_t last_change = load<uint32_t>(&before[word]) - load<uint32_t>(&older[word]);
      const uint32_t change = load<uint32_t>(&after[word]) - load<uint32_t>(&before[word]);
      spared[column] += width_of(change) - width_of(change - last_change);
    }
  }
  ColumnSet chosen = 0;
  for (size_t column = 0; rows >= static_cast<int>(fewest_rows) && column < most_columns; ++column) {
    const int bits = spared[column] * ((columns_ >> column & 1) != 0 ? 2 : 1);
    chosen |= ColumnSet{bits >= bits_worth_sparing * rows} << column;
  }
  return columns_ = chosen;
}

}  // namespace halo
