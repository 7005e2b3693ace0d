// TileWriter::write. See words.hpp.
namespace halo::compression::HWY_NAMESPACE {

/// Copies the four words at place(row) of each row to column(0) to column(3).
HWY_INLINE void to_columns(const auto& place, size_t rows, const auto& column) {
#if HALO_VECTORS
  for (size_t row = 0; row < rows; row += lanes) {
    const auto [a, b, c, d] = transposed(load_quads(place, row));
    store_words(a, column(0) + row);
    store_words(b, column(1) + row);
    store_words(c, column(2) + row);
    store_words(d, column(3) + row);
  }
#else
  for (size_t row = 0; row < round_up(rows, lanes); ++row) {
    for (size_t word = 0; word < 4; ++word) column(word)[row] = place(row)[word];
  }
#endif
}

/// The last row fills up the last vector.
inline void load_tile(TileWriter::Plan& plan, size_t first_row, size_t rows) {
  std::array<const uint32_t*, tile_rows> own, relatives;
  for (size_t at = 0; at < round_up(rows, lanes); ++at) {
    const size_t row = first_row + std::min(at, rows - 1);
    own[at] = plan.table.row(row);
    relatives[at] = own[at] - plan.to_relatives[row];
  }
  const uint32_t* const above = plan.table.row(first_row) - plan.table.columns();
  for (size_t first = 0; first < plan.table.columns(); first += 4) {
    TileWriter::Words* const columns = &plan.tile[first];
    for (size_t word = 0; word < 4; ++word) columns[word].own[most_lanes - 1] = above[first + word];
    to_columns([&](size_t row) { return own[row] + first; }, rows,
               [&](size_t word) { return &columns[word].own[most_lanes]; });
    if (plan.needs_relatives[first / 4] == 0) continue;
    to_columns([&](size_t row) { return relatives[row] + first; }, rows,
               [&](size_t word) { return columns[word].relatives.data(); });
  }
}

/// Lanes that take no part compute with ones, since a denormal would be slow.
HWY_INLINE Words scaled(Words word, Words times, Words over) {
  const auto excess = [](Words bits) HWY_ATTR { return hn::Sub(hn::Add(bits, bits), every(87U << 24)); };
  const auto takes_part =
      hn::Lt(hn::Max(excess(word), hn::Max(excess(times), excess(over))), every(81U << 24));
  const auto real = [&](Words bits) HWY_ATTR {
    return hn::BitCast(floats, hn::IfThenElse(takes_part, bits, every(std::bit_cast<uint32_t>(1.0F))));
  };
  return hn::IfThenElse(takes_part, hn::BitCast(words, hn::Div(hn::Mul(real(word), real(times)), real(over))),
                        word);
}

/// Returns the predictions, which are in `room` unless the tile has them already.
HWY_INLINE const uint32_t* predict_column(const TileWriter::Plan& plan, const ColumnCode& column,
                                          size_t first_row, size_t rows, uint32_t* room) {
  const TileWriter::Words* const tile = &plan.tile[column.index];
  const auto fill = [&](const auto& prediction) HWY_ATTR {
    for (size_t row = 0; row < rows; row += lanes) store_words(prediction(row), room + row);
    return room;
  };
  switch (column.predictor) {
    case Predictor::above:
      return &tile->own[most_lanes - 1];
    case Predictor::relative:
      return tile->relatives.data();
    case Predictor::left:
      return &tile[-1].own[most_lanes];
    case Predictor::row_number:
      return fill([first = hn::Iota(words, column.base + first_row)](size_t row)
                      HWY_ATTR { return hn::Add(first, every(row)); });
    case Predictor::scaled:
      return fill([&](size_t row) HWY_ATTR {
        return scaled(load_words(&tile->relatives[row]), load_words(&tile[-1].own[most_lanes + row]),
                      load_words(&tile[-1].relatives[row]));
      });
    default:
      return fill([&](size_t) HWY_ATTR { return every(column.base); });
  }
}

/// Shuffles are faster than a processor's gather.
template <size_t size>
HWY_INLINE Words look_up(const uint32_t* table, Words indices) {
  if constexpr (!HALO_VECTORS) {
    return hn::GatherIndex(words, table, hn::BitCast(ints, indices));
  } else if constexpr (size == lanes) {
    return hn::TableLookupLanes(load_words(table),
                                hn::IndicesFromVec(words, hn::And(indices, every(lanes - 1))));
  } else {
    return hn::IfThenElse(hn::TestBit(indices, every(size / 2)), look_up<size / 2>(table + size / 2, indices),
                          look_up<size / 2>(table, indices));
  }
}

/// The code of a residual's symbol, and the bits that follow it.
struct Codes {
  Words code, code_length, bits, bit_count;
};

HWY_INLINE Codes codes_of(const TileWriter::Column& column, Words word, Words predicted) {
  const auto is_zero = hn::Eq(word, every(0));
  const Words difference = hn::Sub(word, predicted), one = every(1);
  const Words residual =
      hn::IfThenZeroElse(is_zero, hn::ShiftRight<1>(folded(hn::Add(difference, difference))));
  const Words width = widths_of(residual), bit_count = hn::Sub(hn::Max(width, one), one);
  const Words half = hn::ShiftLeft<4>(hn::ShiftRight<31>(hn::Xor(word, predicted)));
  const Words entry = hn::IfThenElse(is_zero, every(column.zero_code),
                                     hn::Shr(look_up<32>(column.codes.data(), width), half));
  return {hn::And(entry, every((1 << longest_code) - 1)),
          hn::And(hn::ShiftRight<longest_code>(entry), every(15)),
          hn::AndNot(hn::Shl(one, bit_count), residual), bit_count};
}

inline BitWriter write_coded(const TileWriter::Column& column, const uint32_t* own, const uint32_t* predicted,
                             size_t rows, BitWriter out) {
  // A field takes up to 40 bits, so it is kept as two words.
  alignas(64) std::array<uint32_t, tile_rows + most_lanes> lows, highs, lengths;
  for (size_t row = 0; row < rows; row += lanes) {
    const Codes codes = codes_of(column, load_words(own + row), load_words(predicted + row));
    store_words(hn::Or(codes.code, hn::Shl(codes.bits, codes.code_length)), &lows[row]);
    store_words(hn::Shr(codes.bits, hn::Sub(every(32), codes.code_length)), &highs[row]);
    store_words(hn::Add(codes.code_length, codes.bit_count), &lengths[row]);
  }
  const auto put_row = [&](size_t row)
                           HWY_ATTR { out.put(lows[row] | uint64_t{highs[row]} << 32, lengths[row]); };
#if HALO_VECTORS
  for (uint32_t* part : {lows.data(), highs.data(), lengths.data()}) store_words(every(0), part + rows);
  LongFields<tile_rows / 2> pairs;
  const Longs low = hn::Set(longs, UINT32_MAX);
  Longs excess = hn::Zero(longs);
  for (size_t row = 0; row < rows; row += lanes) {
    const auto two = [row](const auto& part) HWY_ATTR { return hn::BitCast(longs, load_words(&part[row])); };
    const Longs first = hn::OrAnd(hn::ShiftLeft<32>(two(highs)), two(lows), low);
    const Longs second = hn::Or(hn::AndNot(low, two(highs)), hn::ShiftRight<32>(two(lows)));
    excess = hn::Or(excess, store_pair(first, second, two(lengths), pairs, row / 2));
  }
  end_pairs(pairs, rows);
  if (are_under_64(excess)) return put_long_fields(pairs, (rows + 1) / 2, out);
  for (size_t row = 0; row < rows; row += 2) {
    if (pairs.lengths[row / 2] <= 64) {
      out.put(pairs.bits[row / 2], pairs.lengths[row / 2]);
    } else {
      put_row(row), put_row(row + 1);
    }
  }
#else
  for (size_t row = 0; row < rows; ++row) put_row(row);
#endif
  return out;
}

inline BitWriter write_tile(TileWriter::Plan& plan, size_t first_row, BitWriter out) {
  const size_t rows = std::min(tile_rows, plan.table.rows() - first_row);
  load_tile(plan, first_row, rows);
  for (const TileWriter::Column& column : plan.columns) {
    // Each column asks for its share of the next tile.
    constexpr size_t share = tile_rows * sizeof(uint32_t);
    detail::prefetch(plan.table.row(first_row + rows), column.index * share, share);
    const uint32_t* const own = &plan.tile[column.index].own[most_lanes];
    if (column.predictor == Predictor::none) {
      BitWriter copy = out;  // which stays in registers
      for (size_t row = 0; row + 2 <= rows; row += 2) copy.put(own[row] | uint64_t{own[row + 1]} << 32, 64);
      if (rows % 2 != 0) copy.put(own[rows - 1], 32);
      out = copy;
    } else {
      alignas(64) std::array<uint32_t, tile_rows> room;
      out = write_coded(column, own, predict_column(plan, column, first_row, rows, room.data()), rows, out);
    }
  }
  return out;
}

}  // namespace halo::compression::HWY_NAMESPACE
