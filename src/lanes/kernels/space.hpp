// Positions and pair sums on lanes. Only kernels.cpp includes this, once for each target.
namespace halo::on_lanes::HWY_NAMESPACE {

namespace own = detail::lanes::own;
namespace linked = detail::lanes::linked;

/// The four numbers of 64 bits in a Point or an ExactSum, for `long_part` lanes.
HWY_INLINE std::array<Longs, 4> load_wide_rows(const auto& rows, size_t lane) {
  std::array<Longs, 4> out;
  HWY_UNROLL(2)
  for (size_t half = 0; half < 2; ++half) {
    const auto every_second = [&](size_t first) HWY_ATTR {
      const auto two = [&](size_t at) HWY_ATTR {
        return hn::Combine(two_quads, load_quad(rows[at + 2] + 16 * half), load_quad(rows[at] + 16 * half));
      };
#if HWY_TARGET == HWY_AVX3
      return hn::BitCast(longs, hn::Combine(words, two(first + 4), two(first)));
#else
      return hn::BitCast(longs, two(first));
#endif
    };
    const Longs even = every_second(lane), odd = every_second(lane + 1);
    out[2 * half] = hn::InterleaveLower(longs, even, odd);
    out[2 * half + 1] = hn::InterleaveUpper(longs, even, odd);
  }
  return out;
}

inline Bits load_sums(const detail::ExactSum* sums, double quantum, Cell* cells) {
  constexpr hn::RebindToSigned<decltype(longs)> signed_longs;
  // Below 2^21 terms a sum is below 2^51, and so is converted exactly by adding it to the bits of this
  // number.
  const Doubles shift = hn::Set(doubles, 0x1.8p52);
  Bits bad = 0;
  for (size_t lane = 0; lane < width; lane += long_part) {
    const auto sum =
        load_wide_rows(RowsInOrder{reinterpret_cast<const std::byte*>(sums), sizeof *sums}, lane);
    for (size_t axis = 0; axis < 3; ++axis) {
      const Doubles quanta = hn::BitCast(doubles, sum[axis] + hn::BitCast(longs, shift)) - shift;
      hn::Store(hn::Set(doubles, quantum) * quanta, doubles, doubles_in(cells + 2 * axis) + lane);
    }
    hn::Store(sum[3], longs, reinterpret_cast<uint64_t*>(cells + 6) + lane);
    bad |=
        bits_of(signed_longs, hn::BitCast(signed_longs, hn::ShiftRight<21>(sum[3])) > hn::Zero(signed_longs))
        << lane;
  }
  return bad;
}

/// What Space::position does for one axis of FixedPoints. The units become the low bits of 2^52 resolutions.
HWY_INLINE Doubles position_along(const uint32_t* units, double resolution) {
  const Doubles shift = hn::Set(doubles, 0x1p52 * resolution);
  const Longs wide = hn::PromoteTo(longs, hn::Load(hn::Half<decltype(words)>(), units));
  return hn::Or(hn::BitCast(doubles, wide), shift) - shift;
}

/// Sets each agent's target to its position, and in fixed point also fills own::units.
HWY_INLINE void load_targets(const std::byte* positions, double resolution, Cell* cells) {
  const auto place = [&](Doubles at, size_t axis, size_t lane) HWY_ATTR {
    hn::Store(at, doubles, doubles_in(cells + own::target + 2 * axis) + lane);
  };
  if (resolution == 0) {
    for (size_t lane = 0; lane < width; lane += long_part) {
      const auto point = load_wide_rows(RowsInOrder{positions, sizeof(detail::Point)}, lane);
      for (size_t axis = 0; axis < 3; ++axis) place(hn::BitCast(doubles, point[axis]), axis, lane);
    }
    return;
  }
  Cell* const units = cells + own::units;
  HWY_UNROLL(2)
  for (size_t lane = 0; lane < width; lane += part) {
    const FourVectors point = load_quads(RowsInOrder{positions, sizeof(detail::FixedPoint)}, lane);
    put(point.a, units[0], lane), put(point.b, units[1], lane), put(point.c, units[2], lane);
  }
  const Cell* const stored = opaque(units);
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t lane = 0; lane < width; lane += long_part)
      place(position_along(&stored[axis].words[lane], resolution), axis, lane);
  }
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
