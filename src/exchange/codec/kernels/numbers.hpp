// The `numbers` of strip.hpp. The code is in two parts so that a reader knows where every number begins
// before it has read any, and can take a vector of them at once.
namespace halo::codec::HWY_NAMESPACE {

using namespace compression::HWY_NAMESPACE;
using compression::BitWriter;
using compression::most_lanes;

struct alignas(64) Numbers : std::array<uint32_t, most_strip_rows + most_lanes> {
  /// Kernels work on whole vectors, so the last one is filled up with zeros.
  HWY_INLINE void end_at(size_t count) { store_words(every(0), data() + count); }
};

inline constexpr uint32_t fixed_width = 64;

/// What the choice of a code depends on.
struct Widths {
  uint32_t sum = 0, largest = 0, not_zero = 0;
};

class WidthTally {
 public:
  HWY_INLINE WidthTally() : sums_(every(0)), largest_(every(0)) {}

  HWY_INLINE void add(Words numbers) {
    const Words widths = widths_of(numbers);
    sums_ = hn::Add(sums_, hn::Add(widths, hn::ShiftLeft<16>(hn::Min(widths, every(1)))));
    largest_ = hn::Max(largest_, widths);
  }
  HWY_INLINE Widths total() const {
    static_assert(32 * most_strip_rows < 1 << 16);
    const uint32_t sums = sum_of(sums_);
    return {sums & 0xffff, largest_of(largest_), sums >> 16};
  }

 private:
  Words sums_, largest_;
};

HWY_NOINLINE inline std::byte* put_part(Numbers& bits, Numbers& lengths, size_t count, std::byte* out) {
  bits.end_at(count);
  lengths.end_at(count);
  BitWriter writer;
  writer.move_to(out);
  return put_fields<most_strip_rows>(bits.data(), lengths.data(), count, writer).finish();
}

/// Spoils the numbers, and returns the end.
inline std::byte* put_numbers(Numbers& numbers, size_t count, Widths widths, std::byte* out) {
  Numbers lengths;
  // An Exp-Golomb code takes about the mean width and a bit and a half, and one more partial byte.
  if (2 * count * widths.largest <= 2 * size_t{widths.sum} + 3 * count + 8) {
    *out++ = static_cast<std::byte>(fixed_width + widths.largest);
    if (widths.largest == 32)
      return std::copy_n(reinterpret_cast<const std::byte*>(numbers.data()), count * sizeof(uint32_t), out);
    for (size_t at = 0; at < count; at += lanes) store_words(every(widths.largest), &lengths[at]);
    return put_part(numbers, lengths, count, out);
  }
  // No prefix may be longer than 32 bits.
  const uint32_t k = std::max(widths.sum / static_cast<uint32_t>(count), widths.largest / 32);
  *out++ = static_cast<std::byte>(k);
  Numbers prefixes, prefix_lengths;
  for (size_t at = 0; at < count; at += lanes) {
    const Words number = load_words(&numbers[at]), width = widths_of(number), one = every(1);
    const Words beyond = hn::Sub(hn::Max(width, every(k)), every(k));
    const Words length = hn::Sub(hn::Max(width, every(k + 1)), one);
    store_words(hn::Shl(one, beyond), &prefixes[at]);
    store_words(hn::Add(beyond, one), &prefix_lengths[at]);
    store_words(hn::AndNot(hn::Shl(one, length), number), &numbers[at]);
    store_words(length, &lengths[at]);
  }
  return put_part(numbers, lengths, count, put_part(prefixes, prefix_lengths, count, out));
}

inline std::byte* put_numbers(Numbers& numbers, size_t count, std::byte* out) {
  numbers.end_at(count);
  WidthTally tally;
  for (size_t at = 0; at < count; at += lanes) tally.add(load_words(&numbers[at]));
  return put_numbers(numbers, count, tally.total(), out);
}

/// Reads fields of up to 31 bits, a vector at a time.
class FieldReader {
 public:
  HWY_INLINE explicit FieldReader(const std::byte* bytes) : bytes_(bytes) {}

  HWY_INLINE Words take(Words lengths) {
    return hn::And(take_with_more(lengths), hn::Sub(hn::Shl(every(1), lengths), every(1)));
  }
  HWY_INLINE size_t bits_read() const { return position_; }

 private:
#if HALO_VECTORS
  HWY_INLINE static Words running_sums(Words sums) {
#if HWY_TARGET == HWY_AVX3
    sums = hn::Add(sums, Words{_mm512_maskz_alignr_epi32(0xfffe, sums.raw, sums.raw, 15)});
    sums = hn::Add(sums, Words{_mm512_maskz_alignr_epi32(0xfffc, sums.raw, sums.raw, 14)});
    sums = hn::Add(sums, Words{_mm512_maskz_alignr_epi32(0xfff0, sums.raw, sums.raw, 12)});
    return hn::Add(sums, Words{_mm512_maskz_alignr_epi32(0xff00, sums.raw, sums.raw, 8)});
#else
    sums = hn::Add(sums, hn::ShiftLeftLanes<1>(words, sums));
    sums = hn::Add(sums, hn::ShiftLeftLanes<2>(words, sums));
    return hn::Add(sums, hn::ConcatLowerLower(words, hn::Broadcast<3>(sums), every(0)));
#endif
  }

  /// The fields all begin within one vector's worth of bytes, so two shuffles do for a gather.
  HWY_INLINE Words take_with_more(Words lengths) {
    const auto* const first = reinterpret_cast<const uint32_t*>(bytes_ + position_ / 8);
    const Words ends = running_sums(lengths);
    const Words starts = hn::Add(hn::Sub(ends, lengths), every(position_ % 8));
    position_ += hn::GetLane(hn::Reverse(words, ends));
    const auto indices = hn::IndicesFromVec(words, hn::ShiftRight<5>(starts));
    const Words shifts = hn::And(starts, every(31));
    // On x86 a vector's shift by 32 gives 0.
    return hn::Or(hn::Shr(hn::TableLookupLanes(load_words(first), indices), shifts),
                  hn::Shl(hn::TableLookupLanes(load_words(first + 1), indices), hn::Sub(every(32), shifts)));
  }
#else
  HWY_INLINE Words take_with_more(Words lengths) {
    std::array<uint32_t, lanes> fields{};
    store_words(lengths, fields.data());
    for (uint32_t& field : fields) {
      const size_t start = std::exchange(position_, position_ + field);
      field = static_cast<uint32_t>(load<uint64_t>(bytes_ + start / 8) >> start % 8);
    }
    return load_words(fields.data());
  }
#endif

  const std::byte* bytes_;
  size_t position_ = 0;
};

/// For each byte, the places of its 1s, a byte each.
inline constexpr auto places_of_ones = [] {
  std::array<uint64_t, 256> table{};
  for (size_t byte = 1; byte < table.size(); ++byte)
    table[byte] = table[byte & (byte - 1)] << 8 | static_cast<uint64_t>(std::countr_zero(byte));
  return table;
}();

/// Writes the places of the first `count` 1s, modulo 128, and then of more that would follow them closely.
/// Returns the end of their bytes.
HWY_INLINE const std::byte* find_ones(const std::byte* in, size_t count, uint8_t* places) {
  constexpr uint64_t each_byte = 0x0101010101010101;
  const std::byte* const latest_end = in + count * sizeof(uint32_t);
  size_t found = 0;
  for (uint64_t first = 0; found < count && in != latest_end;
       first = (first + 8 * each_byte) & 127 * each_byte) {
    const auto byte = static_cast<uint32_t>(*in++);
    store(reinterpret_cast<std::byte*>(places + found), places_of_ones[byte] + first);
    found += std::popcount(byte);
  }
  if (found != count) throw Corrupt("a column of ghosts has a wrong number of rows");
  const uint64_t last = places[count - 1] * each_byte;
  store(reinterpret_cast<std::byte*>(places + count),
        std::array{last + places_of_ones[255] + each_byte, last + places_of_ones[255] + 9 * each_byte});
  return in;
}

/// Returns the end. Throws Corrupt.
inline const std::byte* take_numbers(const std::byte* in, size_t count, Numbers& numbers) {
  const auto k = static_cast<uint32_t>(*in++);
  if (k > fixed_width + 32 || (k >= 32 && k < fixed_width)) throw Corrupt("a column of ghosts is too wide");
  if (k == fixed_width + 32) {
    std::memcpy(numbers.data(), in, count * sizeof(uint32_t));
    return in + count * sizeof(uint32_t);
  }
  if (k >= fixed_width) {
    FieldReader fields(in);
    for (size_t at = 0; at < count; at += lanes)
      store_words(fields.take(every(k - fixed_width)), &numbers[at]);
    return in + (count * (k - fixed_width) + 7) / 8;
  }
  std::array<uint8_t, 1 + most_strip_rows + most_lanes> ones;
  ones[0] = 127;
  in = find_ones(in, count, &ones[1]);
  FieldReader fields(in);
  for (size_t at = 0; at < count; at += lanes) {
    constexpr hn::Rebind<uint8_t, decltype(words)> bytes;
    const Words gap =
        hn::PromoteTo(words, hn::Sub(hn::LoadU(bytes, &ones[at + 1]), hn::LoadU(bytes, &ones[at])));
    const Words beyond = hn::And(hn::Sub(gap, every(1)), every(127)), highest = hn::Min(beyond, every(1));
    const Words length = hn::Min(hn::Sub(hn::Add(beyond, every(k)), highest), every(31));
    store_words(hn::Or(fields.take(length), hn::Shl(highest, length)), &numbers[at]);
  }
  return in + (fields.bits_read() - (round_up(count, lanes) - count) * k + 7) / 8;
}

}  // namespace halo::codec::HWY_NAMESPACE
