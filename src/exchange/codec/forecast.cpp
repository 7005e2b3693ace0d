#include "exchange/codec/forecast.hpp"

#include <bit>

#include "agents/compression/bit_stream.hpp"

namespace halo::codec {
namespace {

constexpr size_t sampled_rows = 32;

/// Of a signed number.
int width_of(uint32_t difference) { return static_cast<int>(std::bit_width(difference ^ difference << 1)); }

}  // namespace

void Forecast::set_degrees(const Degrees& degrees) {
  if (std::ranges::max(degrees) > highest_degree) throw Corrupt("ghosts have an unknown forecast");
  degrees_.resize(degrees.size());
  first_parts_.resize(degrees.size());
  std::vector<Array<uint32_t>> parts;
  for (size_t column = 0; column < degrees.size(); ++column) {
    const size_t first = std::exchange(first_parts_[column], parts.size());
    for (size_t part = 0; part < degrees[column]; ++part)
      parts.push_back(part < degrees_[column] ? std::move(parts_[first + part]) : Array<uint32_t>());
  }
  degrees_ = degrees;
  parts_ = std::move(parts);
}

void Forecast::drop_rows(std::span<const uint32_t> dropped, size_t kept) {
  for (Array<uint32_t>& part : parts_) {
    if (!dropped.empty()) {
      part.resize(kept + dropped.size(), 0);
      for (size_t place = 0; place < dropped.size(); ++place) {
        const size_t end = place + 1 < dropped.size() ? dropped[place + 1] : part.size();
        std::copy(part.data() + dropped[place] + 1, part.data() + end, part.data() + dropped[place] - place);
      }
      part.resize(kept);
    }
    part.resize(round_up(kept, compression::most_lanes), 0);
    part.trim();
  }
}

Trend Forecast::trend(size_t column, size_t first_row) {
  if (parts_.empty() || degrees_[column] == 0) return {};
  Array<uint32_t>* const parts = &parts_[first_parts_[column]];
  return {&parts[0][first_row], degrees_[column] > 1 ? &parts[1][first_row] : nullptr};
}

size_t Forecast::memory_bytes() const {
  size_t bytes = 0;
  for (const Array<uint32_t>& part : parts_) bytes += part.capacity() * sizeof(uint32_t);
  return bytes;
}

Degrees ForecastChoice::sample(std::span<const uint32_t> dropped, size_t kept, size_t columns,
                               const ChangesOf& changes_of, const Degrees& degrees) {
  // A sampled row that is dropped gives way to a stranger. That counts against forecasts, as new rows should.
  for (uint32_t& row : rows_)
    row = std::min<size_t>(row - (std::ranges::lower_bound(dropped, row) - dropped.begin()), kept - 1);
  if (rows_.empty()) {
    const size_t count = std::min(kept, sampled_rows);
    for (size_t place = 0; place < count; ++place) rows_.push_back(place * kept / count);
  }
  for (const uint32_t row : rows_) changes_of(row, {changes_.extend(columns), columns});
  if (changes_.size() <= highest_degree * rows_.size() * columns) return {};

  Degrees current = degrees;
  current.resize(columns);
  Degrees chosen = choose(columns, current);
  rows_ = {};
  changes_ = {};
  return chosen == current ? Degrees() : chosen;
}

Degrees ForecastChoice::choose(size_t columns, Degrees degrees) const {
  const size_t step_words = rows_.size() * columns;
  const auto rows = static_cast<int>(rows_.size());
  for (size_t column = 0; column < columns; ++column) {
    // Each part must spare half a bit in a row, to repay its memory. A change of degree must spare a quarter.
    std::array<int, highest_degree + 1> bits{0, rows / 2, rows};
    bits[degrees[column]] -= rows / 4;
    for (size_t at = column; at < step_words; at += columns) {
      const uint32_t first = changes_[at], second = changes_[step_words + at];
      const uint32_t third = changes_[2 * step_words + at];
      bits[0] += width_of(third);
      bits[1] += width_of(third - second);
      bits[2] += width_of(third - second - (second - first));
    }
    degrees[column] = static_cast<uint8_t>(std::ranges::min_element(bits) - bits.begin());
  }
  return degrees;
}

}  // namespace halo::codec
