// The `column` of strip.hpp: between the changes of one word and their code.
namespace halo::codec::HWY_NAMESPACE {

/// Calls change_at(row, forecast) for each vector of rows, and notes the changes that it returns in the
/// trend.
HWY_INLINE void follow_trend(const Trend trend, size_t rows, const auto& change_at) {
  if (trend.change == nullptr) {
    for (size_t row = 0; row < rows; row += lanes) change_at(row, every(0));
  } else if (trend.acceleration == nullptr) {
    for (size_t row = 0; row < rows; row += lanes)
      store_words(change_at(row, load_words(trend.change + row)), trend.change + row);
  } else {
    for (size_t row = 0; row < rows; row += lanes) {
      const Words last = load_words(trend.change + row);
      const Words change = change_at(row, hn::Add(last, load_words(trend.acceleration + row)));
      store_words(change, trend.change + row);
      store_words(hn::Sub(change, last), trend.acceleration + row);
    }
  }
}

inline std::byte* put_sparse(const Numbers& residuals, size_t rows, std::byte* out) {
  Numbers gaps, others;
  size_t count = 0;
  for (uint32_t first = 0, next = 0; first < rows; first += 64) {
    uint64_t not_zero = 0;
    for (size_t lane = 0; lane < 64 && first + lane < rows; lane += lanes) {
      std::conditional_t<lanes == 16, uint16_t, uint8_t> bits = 0;
      hn::StoreMaskBits(words, hn::Ne(load_words(&residuals[first + lane]), every(0)),
                        reinterpret_cast<uint8_t*>(&bits));
      not_zero |= uint64_t{bits} << lane;
    }
    for (; not_zero != 0; not_zero &= not_zero - 1, ++count) {
      const uint32_t row = first + std::countr_zero(not_zero);
      gaps[count] = row - std::exchange(next, row + 1);
      others[count] = residuals[row] - 1;
    }
  }
  store(out, static_cast<uint16_t>(count));
  return put_numbers(others, count, put_numbers(gaps, count, out + sizeof(uint16_t)));
}

/// `residuals` must be zeros.
inline const std::byte* take_sparse(const std::byte* in, size_t rows, Numbers& residuals) {
  const size_t count = load<uint16_t>(in);
  if (count == 0 || count > rows) throw Corrupt("a column of ghosts has a wrong number of rows");
  Numbers gaps, others;
  in = take_numbers(take_numbers(in + sizeof(uint16_t), count, gaps), count, others);
  for (size_t at = 0, row = 0; at < count; ++at, ++row) {
    row += gaps[at];
    if (row >= rows) throw Corrupt("a column of ghosts names a row that does not exist");
    residuals[row] = others[at] + 1;
  }
  return in;
}

/// Spoils the changes.
inline ColumnForm put_column(Numbers& changes, size_t rows, const Trend& trend, std::byte*& out) {
  changes.end_at(rows);
  WidthTally tally;
  follow_trend(trend, rows, [&](size_t row, Words forecast) HWY_ATTR {
    const Words change = load_words(&changes[row]), residual = folded(hn::Sub(change, forecast));
    store_words(residual, &changes[row]);
    tally.add(residual);
    return change;
  });
  const Widths widths = tally.total();
  const size_t not_zero = widths.not_zero;
  if (not_zero == 0) return ColumnForm::zeros;
  // Among wide numbers a zero costs about their width, and in a sparse column a row costs up to two bits
  // more.
  const bool is_sparse = 4 * not_zero < rows || (rows - not_zero) * widths.sum > 2 * rows * not_zero;
  if (is_sparse && rows > most_lanes) {
    out = put_sparse(changes, rows, out);
    return ColumnForm::sparse;
  }
  out = put_numbers(changes, rows, widths, out);
  return ColumnForm::dense;
}

/// Throws Corrupt.
inline void take_column(ColumnForm form, const std::byte*& in, size_t rows, const Trend& trend,
                        Numbers& changes) {
  if (form > ColumnForm::sparse) throw Corrupt("a column of ghosts has an unknown form");
  if (form == ColumnForm::dense) {
    in = take_numbers(in, rows, changes);
    changes.end_at(rows);
  } else {
    std::fill_n(changes.data(), round_up(rows, lanes), 0);
    if (form == ColumnForm::sparse) in = take_sparse(in, rows, changes);
  }
  follow_trend(trend, rows, [&](size_t row, Words forecast) HWY_ATTR {
    const Words change = hn::Add(forecast, unfolded(load_words(&changes[row])));
    store_words(change, &changes[row]);
    return change;
  });
}

}  // namespace halo::codec::HWY_NAMESPACE
