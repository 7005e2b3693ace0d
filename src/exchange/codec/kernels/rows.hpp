// Between a strip's slots and the columns of its changes. The plain form serves other processors, strips of
// under 16 bytes, and the last few rows.
namespace halo::codec::HWY_NAMESPACE {

using Changes = std::array<Numbers, strip_columns>;

/// Calls visit(column, bytes) for each of the strip's words, with a constant for how many bytes it has.
HWY_INLINE void for_each_word(const Strip& strip, const auto& visit) {
  const size_t whole = strip.bytes / sizeof(uint32_t), rest = strip.bytes % sizeof(uint32_t);
  for (size_t column = 0; column < whole; ++column) visit(column, std::integral_constant<size_t, 4>());
  if (rest == 1) visit(whole, std::integral_constant<size_t, 1>());
  if (rest == 2) visit(whole, std::integral_constant<size_t, 2>());
  if (rest == 3) visit(whole, std::integral_constant<size_t, 3>());
}

HWY_INLINE uint32_t load_word(const std::byte* from, size_t bytes) {
  uint32_t word = 0;
  std::memcpy(&word, from, bytes);
  return word;
}

#if HALO_VECTORS

/// Where a vector's rows are in either generation. It also asks the cache for later rows.
class RowOffsets {
 public:
  HWY_INLINE RowOffsets(const Strip& strip, size_t row) {
    HWY_UNROLL(16)
    for (size_t lane = 0; lane < lanes; ++lane) offsets_[lane] = strip.slots[row + lane] * strip.slot_bytes;
    constexpr size_t rows_ahead = 48;
    if (!strip.is_cold) return;
    // A row of 48 bytes lies in two lines as often as in one.
    const size_t last_byte = std::min<size_t>(strip.slot_bytes, 64) - 1;
    const size_t end = std::min(row + rows_ahead + lanes, strip.slots.size());
    for (size_t later = row == 0 ? lanes : row + rows_ahead; later < end; ++later) {
      const size_t at = strip.slots[later] * strip.slot_bytes;
      detail::prefetch(strip.before, at);
      detail::prefetch(strip.now, at);
      if (std::has_single_bit(strip.slot_bytes)) continue;
      detail::prefetch(strip.before, at + last_byte);
      detail::prefetch(strip.now, at + last_byte);
    }
  }
  HWY_INLINE auto in(auto* column) const {
    return [this, column](size_t lane) { return column + offsets_[lane]; };
  }

 private:
  std::array<size_t, lanes> offsets_;
};

HWY_INLINE Words with_bits_of(Words bits, const Quads& quads) {
  return hn::Or3(bits, quads.a, hn::Or3(quads.b, quads.c, quads.d));
}

HWY_INLINE StripBits bits_in_any_row(Words rows) {
  std::array<uint32_t, lanes> all{};
  store_words(rows, all.data());
  StripBits bits{};
  for (size_t lane = 0; lane < lanes; ++lane) bits[lane % strip_columns] |= all[lane];
  return bits;
}

#endif

/// Returns the bits of the changes.
inline StripBits subtract_rows(const Strip strip, Changes& changes) {
  StripBits bits{};
  size_t done = 0;
#if HALO_VECTORS
  Words vector_bits = every(0);
  for (; strip.bytes == strip_bytes && done + lanes <= strip.slots.size(); done += lanes) {
    const RowOffsets rows(strip, done);
    const Quads now = load_quads(rows.in(strip.now), 0), before = load_quads(rows.in(strip.before), 0);
    const Quads change{hn::Sub(now.a, before.a), hn::Sub(now.b, before.b), hn::Sub(now.c, before.c),
                       hn::Sub(now.d, before.d)};
    vector_bits = with_bits_of(vector_bits, change);
    const auto [a, b, c, d] = transposed(change);
    store_words(a, &changes[0][done]);
    store_words(b, &changes[1][done]);
    store_words(c, &changes[2][done]);
    store_words(d, &changes[3][done]);
  }
  bits = bits_in_any_row(vector_bits);
#endif
  for_each_word(strip, [&](size_t column, auto bytes) {
    uint32_t column_bits = 0;
    for (size_t row = done; row < strip.slots.size(); ++row) {
      const size_t at = strip.slots[row] * strip.slot_bytes + column * sizeof(uint32_t);
      column_bits |= changes[column][row] =
          load_word(strip.now + at, bytes) - load_word(strip.before + at, bytes);
    }
    bits[column] |= column_bits;
  });
  return bits;
}

/// Returns the bits of the sums.
inline StripBits add_to_rows(const Strip strip, const std::array<const uint32_t*, strip_columns> changes) {
  alignas(strip_bytes) StripBits bits{}, sent{};
  for (size_t column = 0; column < strip_columns; ++column)
    sent[column] = column < strip.columns ? UINT32_MAX : 0;
  size_t done = 0;
#if HALO_VECTORS
  Words vector_bits = every(0);
  const Words mask = hn::LoadDup128(words, sent.data());
  for (; strip.bytes == strip_bytes && done + lanes <= strip.slots.size(); done += lanes) {
    const RowOffsets rows(strip, done);
    const Quads before = load_quads(rows.in(strip.before), 0);
    const auto [a, b, c, d] = transposed({load_words(changes[0] + done), load_words(changes[1] + done),
                                          load_words(changes[2] + done), load_words(changes[3] + done)});
    const Quads now{hn::And(hn::Add(before.a, a), mask), hn::And(hn::Add(before.b, b), mask),
                    hn::And(hn::Add(before.c, c), mask), hn::And(hn::Add(before.d, d), mask)};
    vector_bits = with_bits_of(vector_bits, now);
    store_quads(now, rows.in(strip.now), 0);
  }
  bits = bits_in_any_row(vector_bits);
#endif
  for_each_word(strip, [&](size_t column, auto bytes) {
    uint32_t column_bits = 0;
    for (size_t row = done; row < strip.slots.size(); ++row) {
      const size_t at = strip.slots[row] * strip.slot_bytes + column * sizeof(uint32_t);
      const uint32_t word = (load_word(strip.before + at, bytes) + changes[column][row]) & sent[column];
      std::memcpy(strip.now + at, &word, bytes);
      column_bits |= word;
    }
    bits[column] |= column_bits;
  });
  return bits;
}

}  // namespace halo::codec::HWY_NAMESPACE
