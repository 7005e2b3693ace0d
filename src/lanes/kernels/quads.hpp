// Turns rows of four words into four cells, and back. Only kernels.cpp includes this, once for each target.
namespace halo::on_lanes::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::ScalableTag<uint32_t> words;
constexpr hn::ScalableTag<int32_t> ints;
constexpr hn::ScalableTag<uint64_t> longs;
constexpr hn::ScalableTag<double> doubles;
constexpr hn::FixedTag<uint32_t, 4> quad_words;
constexpr hn::FixedTag<uint32_t, 8> two_quads;
using Words = hn::Vec<decltype(words)>;
using Longs = hn::Vec<decltype(longs)>;
using Doubles = hn::Vec<decltype(doubles)>;

/// The lanes of 32 bits in a vector, and those of 64. A loop over a group takes one vector at a time.
constexpr size_t part = HWY_MAX_BYTES / 4, long_part = part / 2;

HWY_INLINE Words get(const Cell& cell, size_t lane) { return hn::Load(words, &cell.words[lane]); }
HWY_INLINE void put(Words value, Cell& cell, size_t lane) { hn::Store(value, words, &cell.words[lane]); }
HWY_INLINE double* doubles_in(Cell* cells) { return reinterpret_cast<double*>(cells); }

template <class Tag>
HWY_INLINE Bits bits_of(Tag tag, hn::Mask<Tag> mask) {
  std::conditional_t<hn::MaxLanes(Tag()) == 16, uint16_t, uint8_t> bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

/// `yes` where `bits` has the lane's bit, for the vector that begins with `lane`.
HWY_INLINE Words chosen_by(Bits bits, size_t lane, Words yes, Words no) {
#if HWY_TARGET == HWY_AVX3
  const uint64_t wide = bits >> lane;
  return hn::IfThenElse(hn::LoadMaskBits(words, reinterpret_cast<const uint8_t*>(&wide)), yes, no);
#else
  static constexpr Cell to_sign{31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 16};
  const Words signs = hn::Set(words, bits) << get(to_sign, lane);
  return hn::BitCast(
      words, hn::IfNegativeThenElse(hn::BitCast(ints, signs), hn::BitCast(ints, yes), hn::BitCast(ints, no)));
#endif
}

HWY_INLINE Bits signs_of(Words numbers) { return bits_of(words, hn::MaskFromVec(numbers)); }

struct FourVectors {
  Words a, b, c, d;
};

/// Within each 128 bits, word j of vector i becomes word i of vector j.
HWY_INLINE FourVectors transposed(const FourVectors& in) {
  const Longs low_ab = hn::BitCast(longs, hn::InterleaveLower(words, in.a, in.b));
  const Longs high_ab = hn::BitCast(longs, hn::InterleaveUpper(words, in.a, in.b));
  const Longs low_cd = hn::BitCast(longs, hn::InterleaveLower(words, in.c, in.d));
  const Longs high_cd = hn::BitCast(longs, hn::InterleaveUpper(words, in.c, in.d));
  return {hn::BitCast(words, hn::InterleaveLower(longs, low_ab, low_cd)),
          hn::BitCast(words, hn::InterleaveUpper(longs, low_ab, low_cd)),
          hn::BitCast(words, hn::InterleaveLower(longs, high_ab, high_cd)),
          hn::BitCast(words, hn::InterleaveUpper(longs, high_ab, high_cd))};
}

/// The rows of neighbouring slots. Unless the first is opaque, g++ works out the addresses of all 16 before a
/// loop over quads, and keeps them on the stack or in vector registers, which takes twice the instructions.
struct RowsInOrder {
  const std::byte* first;
  size_t bytes;

  HWY_INLINE const std::byte* operator[](size_t lane) const { return first + lane * bytes; }
  HWY_INLINE RowsInOrder from(size_t offset) const { return {opaque(first + offset), bytes}; }
};

/// The rows of any 16 slots. Two cells hold where they begin: the even lanes of a vector, and then the odd.
struct RowsByOffset {
  const std::byte* column;
  const uint64_t* offsets;

  HWY_INLINE static void note(Words slots, uint32_t bytes, Cell* cells, size_t lane) {
    uint64_t* const offsets = reinterpret_cast<uint64_t*>(cells) + lane;
    hn::Store(hn::MulEven(slots, hn::Set(words, bytes)), longs, offsets);
    hn::Store(hn::MulEven(hn::DupOdd(slots), hn::Set(words, bytes)), longs, offsets + long_part);
  }
  HWY_INLINE RowsByOffset(const void* rows, const Cell* noted)
      : column(opaque(static_cast<const std::byte*>(rows))),
        offsets(opaque(reinterpret_cast<const uint64_t*>(noted))) {}

  HWY_INLINE const std::byte* operator[](size_t lane) const {
    return column + offsets[lane / part * part + lane % 2 * long_part + lane % part / 2];
  }
};

/// For rows of 16 bytes. An address can hold a factor of 8, so these need no arithmetic for each lane.
struct RowsByEighth {
  const void* column;
  const uint32_t* eighths;

  HWY_INLINE const std::byte* operator[](size_t lane) const {
    return static_cast<const std::byte*>(column) + size_t{8} * eighths[lane];
  }
};

HWY_INLINE auto load_quad(const std::byte* at) {
  return hn::LoadU(quad_words, reinterpret_cast<const uint32_t*>(at));
}

/// The quad of every fourth lane. Plain loads are faster than a processor's gather.
HWY_INLINE Words load_every_fourth(const auto& rows, size_t lane) {
  const auto load = [](const std::byte* row) HWY_ATTR { return load_quad(row); };
  const auto low = hn::Combine(two_quads, load(rows[lane + 4]), load(rows[lane]));
#if HWY_TARGET == HWY_AVX3
  return hn::Combine(words, hn::Combine(two_quads, load(rows[lane + 12]), load(rows[lane + 8])), low);
#else
  return low;
#endif
}

HWY_INLINE FourVectors load_quads(const auto& rows, size_t lane) {
  return transposed({load_every_fourth(rows, lane), load_every_fourth(rows, lane + 1),
                     load_every_fourth(rows, lane + 2), load_every_fourth(rows, lane + 3)});
}

/// `rows` begin at the word.
HWY_INLINE void load_lone_word(const LoneWord& word, const auto& rows, Cell* cells) {
  Cell& cell = word.cell.in(cells);
  if (word.bytes == 4) {
    // A broadcast from memory is a plain load, and blends need no port that shuffles.
    HWY_UNROLL(2)
    for (size_t lane = 0; lane < width; lane += 8) {
      const auto one = [&](size_t i)
                           HWY_ATTR { return _mm256_set1_epi32(halo::load<int32_t>(rows[lane + i])); };
      const auto two = [&](size_t i) HWY_ATTR { return _mm256_blend_epi32(one(i), one(i + 1), 0xaa); };
      const auto four = [&](size_t i) HWY_ATTR { return _mm256_blend_epi32(two(i), two(i + 2), 0xcc); };
      _mm256_store_si256(reinterpret_cast<__m256i*>(&cell.words[lane]),
                         _mm256_blend_epi32(four(0), four(4), 0xf0));
    }
    return;
  }
  for (size_t lane = 0; lane < width; ++lane) {
    const auto byte = [&](size_t at) HWY_ATTR { return std::to_integer<uint32_t>(rows[lane][at]) << 8 * at; };
    cell.words[lane] = byte(0) | byte(word.bytes / 2) | byte(word.bytes - 1);
  }
}

HWY_NOINLINE inline void store_lone_word(const LoneWord word, Cell* cells, std::byte* rows,
                                         size_t row_bytes) {
  for (size_t lane = 0; lane < width; ++lane) {
    std::byte* const to = rows + lane * row_bytes + word.offset;
    const uint32_t value = word.cell.in(cells).words[lane];
    if (word.bytes == 4) {
      halo::store(to, value);
    } else {
      for (const size_t at : {size_t{0}, word.bytes / 2, word.bytes - 1})
        to[at] = static_cast<std::byte>(value >> 8 * at);
    }
  }
}

/// `cells` may point at a later vector of the first cell, for those lanes of each.
HWY_INLINE void put_quad(const FourVectors& loaded, const Quad& quad, std::byte* cells) {
  const auto cell = [&](size_t word) { return reinterpret_cast<uint32_t*>(cells + quad.cells[word].bytes); };
  hn::Store(loaded.a, words, cell(0)), hn::Store(loaded.b, words, cell(1));
  hn::Store(loaded.c, words, cell(2)), hn::Store(loaded.d, words, cell(3));
}

HWY_INLINE std::byte* from_lane(Cell* cells, size_t lane) {
  return reinterpret_cast<std::byte*>(&cells->words[lane]);
}

HWY_INLINE void load_quad_cells(const Quad quad, RowsInOrder rows, Cell* cells) {
  HWY_UNROLL(2)
  for (size_t lane = 0; lane < width; lane += part)
    put_quad(load_quads(rows.from(quad.offset + lane * rows.bytes), 0), quad, from_lane(cells, lane));
}

/// Stores each 128 bits `stride` bytes after the ones before.
template <class Tag>
HWY_INLINE void store_apart(Tag tag, hn::Vec<Tag> quads, std::byte* to, size_t stride) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    hn::StoreU(quads, tag, reinterpret_cast<uint32_t*>(to));
  } else {
    constexpr hn::Half<Tag> half;
    store_apart(half, hn::LowerHalf(quads), to, stride);
    store_apart(half, hn::UpperHalf(half, quads), to + hn::MaxLanes(half) / 4 * stride, stride);
  }
}

/// The quad lies within each row.
HWY_INLINE void store_quad_cells(const Quad quad, Cell* cells, std::byte* rows, size_t row_bytes) {
  HWY_UNROLL(2)
  for (size_t lane = 0; lane < width; lane += part) {
    const auto word = [&](size_t i) HWY_ATTR { return get(quad.cells[i].in(cells), lane); };
    const FourVectors quads = transposed({word(0), word(1), word(2), word(3)});
    std::byte* const first = opaque(rows + lane * row_bytes + quad.offset);
    store_apart(words, quads.a, first, 4 * row_bytes);
    store_apart(words, quads.b, first + row_bytes, 4 * row_bytes);
    store_apart(words, quads.c, first + 2 * row_bytes, 4 * row_bytes);
    store_apart(words, quads.d, first + 3 * row_bytes, 4 * row_bytes);
  }
}

/// The same for some lanes only.
HWY_NOINLINE inline void store_quad_with_care(const Quad& quad, Cell* cells, std::byte* rows,
                                              size_t row_bytes, Bits lanes) {
  std::array<std::byte, 16 * width> whole;
  store_quad_cells({0, quad.cells}, cells, whole.data(), 16);
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    std::memcpy(rows + lane * row_bytes + quad.offset, &whole[16 * lane], 16);
  }
}

inline void draw(const Id* ids, uint64_t key, Cell* cells) {
  using halo::HWY_NAMESPACE::PhiloxLanes;
  const RowsInOrder rows{reinterpret_cast<const std::byte*>(ids), sizeof(Id)};
  const auto every_second = [&](size_t lane) HWY_ATTR {
    const Longs one = hn::BitCast(longs, load_every_fourth(rows, lane));
    const Longs next = hn::BitCast(longs, load_every_fourth(rows, lane + 2));
    return PhiloxLanes::of(hn::InterleaveLower(longs, one, next), hn::InterleaveUpper(longs, one, next));
  };
  HWY_UNROLL(1)
  for (size_t lane = 0; lane < width; lane += part) {
    PhiloxLanes even = every_second(lane), odd = every_second(lane + 1);
    mix_in_turns(even, odd, key);
    put(PhiloxLanes::joined(even.a, odd.a), cells[0], lane);
    put(PhiloxLanes::joined(even.b, odd.b), cells[1], lane);
    put(PhiloxLanes::joined(even.c, odd.c), cells[2], lane);
    put(PhiloxLanes::joined(even.d, odd.d), cells[3], lane);
  }
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
