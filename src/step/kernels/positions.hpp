// StepKernels::move and StepKernels::inside. See search/kernels/vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

using Longs = hn::ScalableTag<uint64_t>;

HWY_INLINE hn::Vec<Longs> every_long(uint64_t value) { return hn::Set(Longs(), value); }

/// Positions in fixed point. Adding `bias` to a coordinate rounds it to the lattice, and leaves its number of
/// units in the low bits of the sum. So both conversions are one addition and one mask.
struct FixedPositions {
  static constexpr size_t bytes = sizeof(detail::FixedPoint);
  hn::Vec<Doubles> bias;

  HWY_INLINE Coordinates load_biased(const std::byte* from) const {
    hn::Vec<Longs> xy, z;
    hn::LoadInterleaved2(Longs(), reinterpret_cast<const uint64_t*>(from), xy, z);
    const auto low = every_long(UINT32_MAX), high = hn::BitCast(Longs(), bias);
    return {hn::BitCast(Doubles(), hn::OrAnd(high, xy, low)),
            hn::BitCast(Doubles(), hn::Or(high, hn::ShiftRight<32>(xy))),
            hn::BitCast(Doubles(), hn::OrAnd(high, z, low))};
  }
  HWY_INLINE static void store_biased(const Coordinates& at, hn::Mask<Longs> held, std::byte* to) {
    const auto low = every_long(UINT32_MAX);
    const auto xy = hn::OrAnd(hn::ShiftLeft<32>(hn::BitCast(Longs(), at.y)), hn::BitCast(Longs(), at.x), low);
    const auto z = hn::And(hn::BitCast(Longs(), at.z), low);
    hn::StoreInterleaved2(hn::IfThenElseZero(held, xy),
                          hn::IfThenElse(held, z, every_long(uint64_t{detail::vacant_mark} << 32)), Longs(),
                          reinterpret_cast<uint64_t*>(to));
  }
};

/// Positions in binary64. The bias is 0, which turns -0 into 0.
struct ExactPositions {
  static constexpr size_t bytes = sizeof(detail::Point);
  hn::Vec<Doubles> bias;

  HWY_INLINE static Coordinates load_biased(const std::byte* from) {
    return transposed([&](size_t i) HWY_ATTR {
      return hn::Load(PointTag(), reinterpret_cast<const double*>(from) + 4 * i);
    });
  }
  HWY_INLINE static void store_biased(const Coordinates& at, hn::Mask<Longs> held, std::byte* to) {
    const auto kept = [&](hn::Vec<Doubles> x)
                          HWY_ATTR { return hn::IfThenElseZero(held, hn::BitCast(Longs(), x)); };
    hn::StoreInterleaved4(kept(at.x), kept(at.y), kept(at.z),
                          hn::IfThenZeroElse(held, every_long(detail::vacant_mark)), Longs(),
                          reinterpret_cast<uint64_t*>(to));
  }
};

HWY_INLINE hn::Mask<Doubles> lies_in(const Coordinates& at, const Box& box) {
  const auto along = [](hn::Vec<Doubles> x, double low, double high) HWY_ATTR {
    return hn::And(hn::Ge(x, every_double(low)), hn::Le(x, every_double(high)));
  };
  return hn::And(along(at.x, box.low.x, box.high.x),
                 hn::And(along(at.y, box.low.y, box.high.y), along(at.z, box.low.z, box.high.z)));
}

/// A bit for each of 64 bytes that is 1.
HWY_INLINE uint64_t bits_of_flags(const uint8_t* flags) {
  const auto half = [&](size_t first) HWY_ATTR -> uint64_t {
    const __m256i bytes = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(flags + first));
    return static_cast<uint32_t>(_mm256_movemask_epi8(_mm256_slli_epi16(bytes, 7)));
  };
  return half(0) | half(32) << 32;
}

template <class Positions>
HWY_INLINE PageBits move_vectors(const PlainMoves plain, const detail::Outcomes& outcomes, PageBits agents,
                                 size_t count, double bias, const std::byte* now, std::byte* next) {
  const Positions positions{every_double(bias)};
  const auto longest_squared = every_double(plain.longest * plain.longest);
  for (size_t word = 0; 64 * word < count; ++word) {
    const uint64_t living = agents[word] & ~bits_of_flags(&outcomes.dead[64 * word]);
    uint64_t moved = 0;
    for (size_t lane = 0, end = std::min<size_t>(64, count - 64 * word); lane < end; lane += double_lanes) {
      const size_t at = 64 * word + lane;
      const Coordinates target{hn::Load(Doubles(), &outcomes.x[at]), hn::Load(Doubles(), &outcomes.y[at]),
                               hn::Load(Doubles(), &outcomes.z[at])};
      const Coordinates from = positions.load_biased(now + at * Positions::bytes);
      const Coordinates to{hn::Add(target.x, positions.bias), hn::Add(target.y, positions.bias),
                           hn::Add(target.z, positions.bias)};
      const auto x = hn::Sub(to.x, from.x), y = hn::Sub(to.y, from.y), z = hn::Sub(to.z, from.z);
      const auto squared = hn::Add(hn::Add(hn::Mul(x, x), hn::Mul(y, y)), hn::Mul(z, z));
      const uint64_t lives = living >> lane;
      const auto held = hn::And(hn::And(lies_in(target, plain.targets), hn::Le(squared, longest_squared)),
                                hn::LoadMaskBits(Doubles(), reinterpret_cast<const uint8_t*>(&lives)));
      Positions::store_biased(to, hn::RebindMask(Longs(), held), next + at * Positions::bytes);
      moved |= uint64_t{bits_of(held)} << lane;
    }
    agents[word] &= ~moved;
  }
  return agents;
}

inline PageBits move_page(const PlainMoves& plain, const detail::Outcomes& outcomes, const PageSlots& page,
                          size_t count, const SlotColumns& now, const SlotColumns& next) {
  const std::byte* const from = now.position_at(page.first);
  std::byte* const to = next.position_at(page.first);
  if (now.resolution == 0)
    return move_vectors<ExactPositions>(plain, outcomes, page.bits, count, 0, from, to);
  return move_vectors<FixedPositions>(plain, outcomes, page.bits, count, now.resolution * 0x1p52, from, to);
}

HWY_INLINE PageBits points_inside(const Box box, PageBits agents, const std::byte* column) {
  for (size_t word = 0; word < agents.size(); ++word) {
    uint64_t found = 0;
    for (size_t lane = 0, end = std::bit_width(agents[word]); lane < end; lane += double_lanes) {
      const Coordinates at = ExactPositions::load_biased(column + (64 * word + lane) * ExactPositions::bytes);
      found |= uint64_t{bits_of(lies_in(at, box))} << lane;
    }
    agents[word] &= found;
  }
  return agents;
}

/// A bit for each of `lanes` FixedPoints whose words, less `low`, are all at most `size` as signed numbers.
HWY_INLINE uint32_t all_words_within(const uint32_t* points, hn::Vec<Ints> low, hn::Vec<Ints> size) {
  const auto beyond = [&](size_t part) HWY_ATTR {
    return hn::Gt(hn::Sub(hn::BitCast(Ints(), load_words(points + part * lanes)), low), size).raw;
  };
#if HWY_TARGET == HWY_AVX3
  const __m512i bytes = _mm512_movm_epi8(
      _mm512_kunpackd(_mm512_kunpackw(beyond(3), beyond(2)), _mm512_kunpackw(beyond(1), beyond(0))));
#else
  const __m256i bytes = _mm256_permutevar8x32_epi32(
      _mm256_packs_epi16(_mm256_packs_epi32(beyond(0), beyond(1)), _mm256_packs_epi32(beyond(2), beyond(3))),
      _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
#endif
  return equal({bytes}, every_word(0));
}

HWY_INLINE PageBits fixed_points_inside(const Box& box, PageBits agents, double resolution,
                                        const uint32_t* points) {
  // Both are offset by 2^31, since only signed numbers can be compared. Any marks pass.
  constexpr uint32_t offset = uint32_t{1} << 31;
  std::array<uint32_t, 4> lows{0, 0, 0, 0}, sizes{0, 0, 0, ~offset};
  const double per_unit = 1 / resolution;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double low = std::max(std::ceil(box.low[axis] * per_unit), 0.0);
    const double high = std::min<double>(std::floor(box.high[axis] * per_unit), UINT32_MAX);
    if (!(low <= high)) return {};
    lows[axis] = static_cast<uint32_t>(low) + offset;
    sizes[axis] = static_cast<uint32_t>(high - low) + offset;
  }
  const auto low = hn::BitCast(Ints(), hn::LoadDup128(Words(), lows.data()));
  const auto size = hn::BitCast(Ints(), hn::LoadDup128(Words(), sizes.data()));
  for (size_t word = 0; word < agents.size(); ++word) {
    uint64_t found = 0;
    for (size_t lane = 0, end = std::bit_width(agents[word]); lane < end; lane += lanes)
      found |= uint64_t{all_words_within(points + 4 * (64 * word + lane), low, size)} << lane;
    agents[word] &= found;
  }
  return agents;
}

inline PageBits page_inside(const Box& box, const PageSlots& page, const SlotColumns& columns) {
  const std::byte* const column = columns.position_at(page.first);
  if (columns.resolution == 0) return points_inside(box, page.bits, column);
  return fixed_points_inside(box, page.bits, columns.resolution, reinterpret_cast<const uint32_t*>(column));
}

#else

inline bool lies_in(Vec3 at, const Box& box) {
  return at.x >= box.low.x && at.x <= box.high.x && at.y >= box.low.y && at.y <= box.high.y &&
         at.z >= box.low.z && at.z <= box.high.z;
}

inline PageBits move_page(const PlainMoves& plain, const detail::Outcomes& outcomes, const PageSlots& page,
                          size_t count, const SlotColumns& now, const SlotColumns& next) {
  for (uint32_t at = 0; at < count; ++at) next.vacate(page.first + at);
  const Vec3 bias = now.resolution * Vec3{0x1p52, 0x1p52, 0x1p52};  // adding it rounds to the lattice
  PageBits others = page.bits;
  for_each_bit(page.bits, [&](uint32_t at) {
    const Vec3 target{outcomes.x[at], outcomes.y[at], outcomes.z[at]};
    const Vec3 to = (target + bias) - bias, move = to - now.position(page.first + at);
    if (outcomes.dead[at] != 0 || !lies_in(target, plain.targets) ||
        dot(move, move) > plain.longest * plain.longest)
      return;
    next.set_position(page.first + at, to);
    others[at / 64] ^= uint64_t{1} << at % 64;
  });
  return others;
}

inline PageBits page_inside(const Box& box, const PageSlots& page, const SlotColumns& columns) {
  PageBits found{};
  for_each_bit(page.bits, [&](uint32_t at) {
    found[at / 64] |= uint64_t{lies_in(columns.position(page.first + at), box)} << at % 64;
  });
  return found;
}

#endif

}  // namespace halo::HWY_NAMESPACE
