#include "agents/compression/word_table.hpp"

#include <cmath>
#include <halo/detail/abi.hpp>
#include <tuple>
#include <vector>

#include "agents/compression/bit_stream.hpp"
#include "agents/compression/prediction.hpp"
#include "agents/compression/prefix_code.hpp"
#include "agents/compression/tile_writer.hpp"

namespace halo::compression {
namespace {

constexpr size_t rows_to_choose_predictor = 64;
constexpr size_t rows_to_fit_code = 384;
/// A column is coded only if that spares so many bits in each row.
constexpr double least_gain_bits = 1;
constexpr size_t most_bytes_of_word = 5;
/// A tile's column is read in runs if it begins with one so long.
constexpr uint32_t least_run_rows = 6;

/// Finds the rows' relatives, in order.
class Relatives {
 public:
  Relatives(const WordTable& table, std::optional<GroupColumn> group)
      : table_(table), group_(group), last_(group ? group->groups : 0, none), distances_(table.rows()) {}

  /// The group column must be filled up to `end`. Throws Corrupt.
  void find_up_to(size_t end) {
    for (; found_ < end; ++found_) {
      uint32_t last = none;
      if (group_) {
        const uint32_t key = table_.row(found_)[group_->index];
        if (key >= last_.size()) throw Corrupt("a row is in an unknown group");
        last = std::exchange(last_[key], found_);
      }
      distances_[found_] = (last == none ? 1 : found_ - last) * static_cast<uint32_t>(table_.columns());
    }
  }

  /// In words.
  const uint32_t* distances() const { return distances_.data(); }

 private:
  static constexpr uint32_t none = UINT32_MAX;

  const WordTable& table_;
  std::optional<GroupColumn> group_;
  Array<uint32_t> last_, distances_;
  uint32_t found_ = 0;
};

struct Rows {
  size_t first = 0, end = 0, stride = 1;

  static Rows sample(const WordTable& table, size_t count) {
    const size_t stride = table.rows() / count | 1;
    return {stride / 2, table.rows(), stride};
  }
  size_t count() const { return (end - first + stride - 1) / stride; }
};

/// Calls visit(word, prediction) for a column's words in these rows.
template <class Table, class Visit>
[[gnu::always_inline]] inline void predict(Table& table, const Relatives& relatives, const ColumnCode& column,
                                           Rows rows, const Visit& visit) {
  const size_t columns = table.columns();
  auto* const top = table.row(0) + column.index;
  const uint32_t* const distances = relatives.distances();
  with_predictor(
      column.predictor, column.base, [&](const auto& predictor) __attribute__((always_inline)) {
        for (size_t row = rows.first; row < rows.end; row += rows.stride) {
          auto* const word = top + row * columns;
          visit(*word, predictor(Place{word, static_cast<uint32_t>(row), columns, distances[row]}));
        }
      });
}

SymbolCounts count_symbols(const WordTable& table, const Relatives& relatives, const ColumnCode& column,
                           Rows rows) {
  SymbolCounts counts{};
  predict(table, relatives, column, rows,
          [&](uint32_t word, uint32_t predicted) { ++counts[Residual::of(word, predicted).symbol]; });
  return counts;
}

/// For each word, with an ideal code.
double mean_bits(const SymbolCounts& counts, size_t total) {
  double bits = 0;
  for (uint32_t symbol = 0; symbol < symbols; ++symbol) {
    if (counts[symbol] == 0) continue;
    const double share = counts[symbol] / static_cast<double>(total);
    // A logarithm that is straight between powers of two, and so the same with any library.
    int exponent = 0;
    const double fraction = std::frexp(share, &exponent);
    bits += share * (Residual::bit_count(symbol) - (exponent + 2 * fraction - 2));
  }
  return bits;
}

/// The median of what is not 0, less the row's number if that is to be added.
uint32_t base_for(const WordTable& table, size_t column, Predictor predictor) {
  constexpr size_t sampled_rows = 9;
  if (predictor != Predictor::constant && predictor != Predictor::row_number) return 0;
  const Rows rows = Rows::sample(table, sampled_rows);
  std::array<int32_t, 3 * sampled_rows> values{};
  size_t count = 0;
  for (size_t row = rows.first; row < rows.end && count < values.size(); row += rows.stride) {
    const uint32_t word = table.row(row)[column];
    if (word == 0) continue;
    values[count++] = static_cast<int32_t>(predictor == Predictor::constant ? word & 0x7fffffff : word - row);
  }
  std::nth_element(values.data(), values.data() + count / 2, values.data() + count);
  return values[count / 2];
}

ColumnCode choose_code(const WordTable& table, const Relatives& relatives, size_t index,
                       bool is_group_column) {
  const Rows rows = Rows::sample(table, rows_to_choose_predictor);
  const double header_bits = 8.0 * (sizeof(uint32_t) + PrefixCode::stored_bytes);
  double least_bits = 32 - least_gain_bits - header_bits / static_cast<double>(table.rows());
  ColumnCode best{index};
  for (size_t number = 1; number < predictors && least_bits > 1; ++number) {
    const auto predictor = static_cast<Predictor>(number);
    if (!is_allowed(predictor, index, is_group_column)) continue;
    const ColumnCode tried{index, predictor, base_for(table, index, predictor)};
    const double bits = mean_bits(count_symbols(table, relatives, tried, rows), rows.count());
    if (bits < least_bits) std::tie(best, least_bits) = std::pair(tried, bits);
  }
  if (best.predictor != Predictor::none) {
    best.code =
        PrefixCode::fitted_to(count_symbols(table, relatives, best, Rows::sample(table, rows_to_fit_code)));
  }
  return best;
}

/// The group column is moved to the front.
size_t column_at(size_t turn, std::optional<GroupColumn> group) {
  if (!group || turn > group->index) return turn;
  return turn == 0 ? group->index : turn - 1;
}

class ColumnReader {
 public:
  ColumnReader(Reader& in, size_t index, bool is_group_column) : column_{index, in.get<Predictor>()} {
    if (static_cast<size_t>(column_.predictor) >= predictors ||
        !is_allowed(column_.predictor, index, is_group_column))
      throw Corrupt("a column has an impossible predictor");
    if (column_.predictor == Predictor::none) return;
    column_.base = in.get<uint32_t>();
    column_.code = PrefixCode::read(in);
    const std::array codes = column_.code.codes();
    entries_.resize(size_t{1} << longest_code);
    for (uint32_t symbol = 0; symbol < symbols; ++symbol) {
      const uint8_t length = column_.code.lengths[symbol];
      for (size_t bits = codes[symbol]; bits < entries_.size(); bits += size_t{1} << length)
        entries_[bits] = {static_cast<uint8_t>(symbol),
                          static_cast<uint8_t>(length + Residual::bit_count(symbol))};
    }
  }

  void prefetch() const { detail::prefetch(entries_.data(), 0, entries_.size() * sizeof(Entry)); }

  BitReader read(WordTable& table, const Relatives& relatives, Rows rows, BitReader in) const {
    if (column_.predictor == Predictor::none) {
      predict(table, relatives, {column_.index}, rows, [&](uint32_t& word, uint32_t) {
        word = static_cast<uint32_t>(in.peek());
        in.skip(32);
      });
      return in;
    }
    if (entries_[0].length == 1 && in.peek() % (1U << least_run_rows) == 0)
      return read_runs(table, relatives, rows, in);
    return read_singly(table, relatives, rows, in);
  }

 private:
  struct Entry {
    uint8_t symbol, length;
  };

  /// For a column whose usual word takes one bit, which is 0. Such words need not wait for each other's
  /// codes.
  BitReader read_runs(WordTable& table, const Relatives& relatives, Rows rows, BitReader in) const {
    const Residual usual{entries_[0].symbol};
    while (rows.first < rows.end) {
      const size_t run =
          std::min<size_t>(std::countr_zero(in.peek() | uint64_t{1} << 56), rows.end - rows.first);
      if (run == 0) {
        in = read_singly(table, relatives, {rows.first, rows.first + 1}, in);
        ++rows.first;
        continue;
      }
      const Rows same{rows.first, rows.first + run};
      if (usual.symbol == 0) {
        predict(table, relatives, column_, same,
                [](uint32_t& word, uint32_t predicted) { word = predicted; });
      } else {
        predict(table, relatives, column_, same,
                [&](uint32_t& word, uint32_t predicted) { word = usual.word(predicted); });
      }
      in.skip(static_cast<uint32_t>(run));
      rows.first += run;
    }
    return in;
  }

  BitReader read_singly(WordTable& table, const Relatives& relatives, Rows rows, BitReader in) const {
    // A word takes at most 40 of the 56 bits in `next`. So the next code is there too, and finding its length
    // need not wait for the stream.
    uint64_t code = in.peek();
    const uint8_t* const code_lengths = column_.code.lengths.data();
    const Entry* const entries = entries_.data();
    predict(table, relatives, column_, rows, [&](uint32_t& word, uint32_t predicted) {
      const uint64_t next = in.peek();
      const Entry& entry = entries[code % (1U << longest_code)];
      code = next >> entry.length;
      in.skip(entry.length);
      word = Residual::read(entry.symbol, static_cast<uint32_t>(next >> code_lengths[entry.symbol]))
                 .word(predicted);
    });
    return in;
  }

  ColumnCode column_;
  Array<Entry> entries_;
};

}  // namespace

void compress(const WordTable& table, std::optional<GroupColumn> group, Bytes& out) {
  Relatives relatives(table, group);
  relatives.find_up_to(table.rows());
  std::vector<ColumnCode> columns;
  columns.reserve(table.columns());
  for (size_t turn = 0; turn < table.columns(); ++turn) {
    const ColumnCode& column =
        columns.emplace_back(choose_code(table, relatives, column_at(turn, group), group && turn == 0));
    put(out, column.predictor);
    if (column.predictor == Predictor::none) continue;
    put(out, column.base);
    column.code.write(out);
  }
  TileWriter tiles(table, relatives.distances(), columns);

  put(out, uint32_t{0});
  const size_t start = out.size();
  size_t full = start;
  BitWriter bits;
  for (size_t first = 0; first < table.rows(); first += tile_rows) {
    const Rows rows{first, std::min(first + tile_rows, table.rows())};
    out.resize(full + rows.count() * table.columns() * most_bytes_of_word + BitWriter::margin_bytes);
    bits.move_to(out.data() + full);
    bits = tiles.write(first, bits);
    full = bits.next() - out.data();
  }
  if (table.rows() != 0) out.resize(bits.finish() - out.data());
  store(&out[start - sizeof(uint32_t)], static_cast<uint32_t>(out.size() - start));
}

void decompress(Reader& in, std::optional<GroupColumn> group, WordTable& table) {
  std::vector<ColumnReader> columns;
  for (size_t turn = 0; turn < table.columns(); ++turn)
    columns.emplace_back(in, column_at(turn, group), group && turn == 0);

  const ByteView stream = in.take(in.get<uint32_t>());
  Relatives relatives(table, group);
  if (!group) relatives.find_up_to(table.rows());
  BitReader bits(stream);
  const detail::Simd simd = std::min(detail::widest_simd(), detail::Simd::avx2);  // for its shifts
  for (size_t first = 0; first < table.rows() && bits.bytes_read() <= stream.size(); first += tile_rows) {
    const Rows rows{first, std::min(first + tile_rows, table.rows())};
    for (size_t turn = 0; turn < columns.size(); ++turn) {
      constexpr size_t share = tile_rows * sizeof(uint32_t);
      detail::prefetch(table.row(rows.end), turn * share, share);
      columns[(turn + 1) % columns.size()].prefetch();
      detail::with_simd(simd, [&] { bits = columns[turn].read(table, relatives, rows, bits); });
      relatives.find_up_to(rows.end);
    }
  }
  if (bits.bytes_read() != stream.size()) throw Corrupt("a table does not end with its bits");
}

}  // namespace halo::compression
