// A column is one 32-bit word of every row. Rows in both tables are taken in groups of 32, and columns in
// strips of eight, which is one vector.
//
//   delta    u32 rows before, u32 rows after, a group for every 32 rows in both, the added rows whole
//   group    u8 Change; if `replaced`, a u32 mask of rows and those rows whole; unless `none`, its strips
//   strip    u8 mask of the columns that changed, and those columns
//   column   u8 width + 64 * bytes for each outlier (3 stands for 4); if there are outliers, a u32 mask
//            of rows and their differences; every row's difference in `width` bits, padded to eight rows
#include "exchange/delta.hpp"

#include <algorithm>
#include <bit>
#include <halo/detail/abi.hpp>
#include <limits>

#include "exchange/bit_packing.hpp"

namespace halo {
namespace {

constexpr size_t group_rows = 32;
constexpr size_t strip_columns = 8;
constexpr size_t word_bytes = sizeof(uint32_t);
constexpr size_t strip_bytes = strip_columns * word_bytes;
constexpr size_t header_bytes = 2 * sizeof(uint32_t);
static_assert(header_bytes >= bit_packing::margin_bytes);

/// A difference is small if it is this many bits narrower than the widest in its column and group.
constexpr int small_by_bits = 4;
/// With fewer small differences than this, a mask of outliers would cost more than it saves.
constexpr uint32_t fewest_small = 12;

enum class Change : uint8_t { none, patched, replaced };

using RowMask = uint32_t;
using Strip [[gnu::vector_size(strip_bytes)]] = uint32_t;

template <class Visit>
void for_each_bit(uint32_t mask, Visit&& visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<size_t>(std::countr_zero(mask)));
}

struct ColumnFormat {
  size_t width = 0;
  size_t outlier_bytes = 0;  ///< 0, 1, 2 or 4
  RowMask outliers = 0;

  size_t bytes(size_t octets) const {
    return width * octets +
           (outlier_bytes == 0 ? 0 : sizeof outliers + outlier_bytes * std::popcount(outliers));
  }
};

class Encoder {
 public:
  explicit Encoder(size_t row_bytes) : row_bytes_(row_bytes) {}

  /// Writes from `out` on, with no test for room. Returns the end.
  std::byte* encode_group(const std::byte* before, const std::byte* after, size_t rows, std::byte* out) {
    out_ = out;
    if (std::memcmp(before, after, rows * row_bytes_) == 0) {
      write(Change::none);
      return out_;
    }
    rows_ = rows;
    subtract(before, after, 0);
    const RowMask replaced = rows_with_new_ids();
    write(replaced == 0 ? Change::patched : Change::replaced);
    if (replaced != 0) write(replaced);
    for_each_bit(replaced,
                 [&](size_t row) { out_ = std::copy_n(after + row * row_bytes_, row_bytes_, out_); });
    for (size_t offset = 0; offset < row_bytes_; offset += strip_bytes) {
      if (offset != 0) subtract(before, after, offset);
      if (replaced != 0) leave_out(replaced);
      encode_strip(std::min(strip_bytes, row_bytes_ - offset) / word_bytes);
    }
    return out_;
  }

 private:
  template <class T>
  void write(T value) {
    store(out_, value);
    out_ += sizeof value;
  }

  size_t octets() const { return (rows_ + 7) / 8; }
  uint32_t* column(size_t index) { return differences_.data() + index; }

  void subtract(const std::byte* before, const std::byte* after, size_t offset) {
    Strip bits{};
    const auto subtract_row = [&](size_t row, size_t bytes) {
      Strip older{}, newer{}, row_bits;
      std::memcpy(&older, before + row * row_bytes_ + offset, bytes);
      std::memcpy(&newer, after + row * row_bytes_ + offset, bytes);
      newer -= older;
      std::memcpy(&differences_[row * strip_columns], &newer, strip_bytes);
      bit_packing::significant_bits(newer, row_bits);
      bits |= row_bits;
    };
    // A narrow strip runs on into the next row, which does no harm, except after the last.
    const size_t whole_rows = offset + strip_bytes <= row_bytes_ ? rows_ : rows_ - 1;
    for (size_t row = 0; row < whole_rows; ++row) subtract_row(row, strip_bytes);
    if (whole_rows < rows_) subtract_row(whole_rows, row_bytes_ - offset);
    std::fill(differences_.begin() + rows_ * strip_columns, differences_.end(), 0);
    bits_ = bits;
  }

  /// The first strip must have been subtracted.
  RowMask rows_with_new_ids() const {
    if ((bits_[0] | bits_[1] | bits_[2] | bits_[3]) == 0) return 0;
    RowMask rows = 0;
    for (size_t row = 0; row < rows_; ++row) {
      const auto id_change = load<Id>(reinterpret_cast<const std::byte*>(&differences_[row * strip_columns]));
      rows |= RowMask{static_cast<bool>(id_change)} << row;
    }
    return rows;
  }

  void bits_of_row(size_t row, Strip& bits) const {
    std::memcpy(&bits, &differences_[row * strip_columns], strip_bytes);
    bit_packing::significant_bits(bits, bits);
  }

  void leave_out(RowMask rows) {
    for_each_bit(rows,
                 [&](size_t row) { std::fill_n(&differences_[row * strip_columns], strip_columns, 0); });
    Strip all{}, bits;
    for (size_t row = 0; row < group_rows; ++row) {
      bits_of_row(row, bits);
      all |= bits;
    }
    bits_ = all;
  }

  void encode_strip(size_t columns) {
    uint32_t changed = 0;
    for (size_t index = 0; index < strip_columns; ++index) changed |= uint32_t{bits_[index] != 0} << index;
    changed &= (1U << columns) - 1;
    write(static_cast<uint8_t>(changed));
    if (changed == 0) return;

    const Strip small_limit = bits_ >> small_by_bits;
    Strip small_count{}, bits;
    for (size_t row = 0; row < rows_; ++row) {
      bits_of_row(row, bits);
      small_count -= __builtin_convertvector(bits <= small_limit, Strip);  // true is -1
    }
    if (!may_have_outliers(small_count, changed)) {
      for_each_bit(changed, [&](size_t index) { encode_column(index, {.width = width_of(bits_[index])}); });
    } else {
      survey_outliers(small_limit);
      for_each_bit(changed, [&](size_t index) { encode_column(index, shortest_format(index)); });
    }
  }

  static size_t width_of(uint32_t bits) { return std::bit_width(bits); }

  static bool may_have_outliers(const Strip& small_count, uint32_t columns) {
    bool found = false;
    for_each_bit(columns, [&](size_t index) { found |= small_count[index] >= fewest_small; });
    return found;
  }

  void survey_outliers(const Strip& small_limit) {
    Strip small_bits{}, large_rows{}, changed_rows{}, bits;
    for (size_t row = group_rows; row-- > 0;) {
      bits_of_row(row, bits);
      const Strip large = __builtin_convertvector(bits > small_limit, Strip);
      small_bits |= bits & ~large;
      large_rows = (large_rows << 1) - large;
      changed_rows = (changed_rows << 1) - __builtin_convertvector(bits != 0, Strip);
    }
    small_bits_ = small_bits;
    large_rows_ = large_rows;
    changed_rows_ = changed_rows;
  }

  ColumnFormat shortest_format(size_t index) const {
    const size_t width = width_of(bits_[index]);
    const size_t outlier_bytes = std::bit_ceil((width + 7) / 8);
    return std::min(
        {ColumnFormat{width}, ColumnFormat{0, outlier_bytes, changed_rows_[index]},
         ColumnFormat{width_of(small_bits_[index]), outlier_bytes, large_rows_[index]}},
        [&](const ColumnFormat& a, const ColumnFormat& b) { return a.bytes(octets()) < b.bytes(octets()); });
  }

  void encode_column(size_t index, const ColumnFormat& format) {
    write(static_cast<uint8_t>(format.width + 64 * std::bit_width(format.outlier_bytes)));
    if (format.outlier_bytes != 0) write(format.outliers);
    for_each_bit(format.outliers, [&](size_t row) {
      store(out_, std::exchange(column(index)[row * strip_columns], 0));
      out_ += format.outlier_bytes;
    });
    if (format.width == 0) return;
    bit_packing::packers<strip_columns>[format.width - 1](column(index), octets(), out_);
    out_ += format.width * octets();
  }

  size_t row_bytes_;
  std::byte* out_ = nullptr;
  size_t rows_ = 0;
  alignas(strip_bytes) std::array<uint32_t, group_rows * strip_columns> differences_{};
  // For each column of the strip:
  Strip bits_{}, small_bits_{};  // significant bits of all differences, and of the small ones
  Strip large_rows_{}, changed_rows_{};
};

RowMask read_rows(Reader& in, size_t rows) {
  const auto mask = in.get<RowMask>();
  if (uint64_t{mask} >> rows != 0) throw Corrupt("a delta names a row that does not exist");
  return mask;
}

void patch_column(Reader& in, size_t row_bytes, size_t rows, std::byte* words) {
  const auto format = in.get<uint8_t>();
  const size_t width = format % 64;
  const size_t outlier_bytes = (1U << format / 64) / 2;
  if (width > bit_packing::widest) throw Corrupt("a delta has a column that is too wide");
  if (outlier_bytes != 0) {
    const RowMask outliers = read_rows(in, rows);
    const std::byte* next = in.take(std::popcount(outliers), outlier_bytes).data();
    for_each_bit(outliers, [&](size_t row) {
      next += outlier_bytes;
      const auto difference =
          static_cast<uint32_t>(load<int32_t>(next - word_bytes) >> (32 - 8 * outlier_bytes));
      store(words + row * row_bytes, load<uint32_t>(words + row * row_bytes) + difference);
    });
  }
  if (width == 0) return;
  const size_t octets = (rows + 7) / 8;
  bit_packing::unpackers[width - 1](in.take(width * octets).data(), octets, words, row_bytes);
}

/// May scribble on the rows after the group, up to a multiple of eight.
void patch_group(Reader& in, size_t row_bytes, size_t rows, std::byte* group) {
  const auto change = in.get<Change>();
  if (change == Change::none) return;
  if (change > Change::replaced) throw Corrupt("a delta has an unknown kind of group");
  for_each_bit(change == Change::replaced ? read_rows(in, rows) : 0, [&](size_t row) {
    std::memcpy(group + row * row_bytes, in.take(row_bytes).data(), row_bytes);
  });
  for (size_t offset = 0; offset < row_bytes; offset += strip_bytes) {
    for_each_bit(in.get<uint8_t>(), [&](size_t index) {
      const size_t at = offset + index * word_bytes;
      if (at >= row_bytes) throw Corrupt("a delta names a column that does not exist");
      patch_column(in, row_bytes, rows, group + at);
    });
  }
}

size_t rows_in(ByteView table, size_t row_bytes) {
  HALO_CHECK(row_bytes >= sizeof(Id) && row_bytes % 8 == 0 && table.size() % row_bytes == 0);
  HALO_CHECK(table.size() / row_bytes <= std::numeric_limits<uint32_t>::max());
  return table.size() / row_bytes;
}

/// A strip fills an AVX2 register, so wider ones have nothing to add.
detail::Simd best_simd() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return detail::Simd::avx2;
#endif
  return detail::Simd::scalar;
}

}  // namespace

void encode_delta(size_t row_bytes, ByteView before, ByteView after, Bytes& out) {
  put(out, static_cast<uint32_t>(rows_in(before, row_bytes)));
  put(out, static_cast<uint32_t>(rows_in(after, row_bytes)));
  const size_t common_rows = std::min(before.size(), after.size()) / row_bytes;
  // At worst nearly all of a group's rows are replaced, and then every column is as wide as can be.
  const size_t most_group_bytes = (2 * group_rows + 1) * row_bytes + 2 * bit_packing::margin_bytes;
  detail::with_simd(best_simd(), [&] {
    Encoder encoder(row_bytes);
    for (size_t row = 0; row < common_rows; row += group_rows) {
      const std::byte* end =
          encoder.encode_group(&before[row * row_bytes], &after[row * row_bytes],
                               std::min(group_rows, common_rows - row), out.extend(most_group_bytes));
      out.resize(end - out.data());
    }
  });
  out.append(after.subspan(common_rows * row_bytes));
}

void apply_delta(size_t row_bytes, ByteView delta, Bytes& rows) {
  Reader in(delta);
  const size_t rows_before = in.get<uint32_t>();
  const size_t rows_after = in.get<uint32_t>();
  if (rows_before != rows_in(rows, row_bytes)) throw Corrupt("a delta is for another table");
  const size_t common_rows = std::min(rows_before, rows_after);
  rows.resize(round_up(common_rows, 8) * row_bytes, std::byte{});
  for (size_t row = 0; row < common_rows; row += group_rows) {
    patch_group(in, row_bytes, std::min(group_rows, common_rows - row), &rows[row * row_bytes]);
  }
  rows.resize(common_rows * row_bytes);
  rows.append(in.take(rows_after - common_rows, row_bytes));
  if (in.left() != 0) throw Corrupt("a delta is followed by stray bytes");
}

}  // namespace halo
