// Positions, offsets and pair sums on lanes. Only kernels.cpp includes this, once for each target.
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
HWY_INLINE Doubles held_along(const Cell& units, size_t lane, double resolution) {
  const Doubles shift = hn::Set(doubles, 0x1p52 * resolution);
  const Longs wide = hn::PromoteTo(longs, hn::Load(hn::Half<decltype(words)>(), &units.words[lane]));
  return hn::Or(hn::BitCast(doubles, wide), shift) - shift;
}

/// Fills the positions and the targets.
HWY_INLINE void load_positions(const std::byte* positions, const detail::Space& space, Cell* cells) {
  const auto place = [&](Doubles at, size_t axis, size_t lane) HWY_ATTR {
    hn::Store(at, doubles, doubles_in(cells + own::position + 2 * axis) + lane);
    hn::Store(at, doubles, doubles_in(cells + own::target + 2 * axis) + lane);
  };
  const double resolution = space.resolution;
  if (resolution == 0) {
    for (size_t lane = 0; lane < width; lane += long_part) {
      const auto point = load_wide_rows(RowsInOrder{positions, sizeof(detail::Point)}, lane);
      for (size_t axis = 0; axis < 3; ++axis) place(hn::BitCast(doubles, point[axis]), axis, lane);
    }
    return;
  }
  constexpr Quad units{0, {own::units, own::units + 1, own::units + 2, own::units + 3}};
  load_quad_cells(units, RowsInOrder{positions, sizeof(detail::FixedPoint)}, cells);
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t lane = 0; lane < width; lane += long_part)
      place(held_along(cells[own::units + axis], lane, resolution), axis, lane);
  }
}

/// Takes the nearest image of each offset in `cells`. Returns the lanes whose links are not too long.
inline Bits measure_links(const LinkTarget& target, Cell* cells) {
  const detail::Space& space = target.space;
  Bits whole = 0;
  for (size_t lane = 0; lane < width; lane += long_part) {
    Doubles squared = hn::Zero(doubles);
    for (size_t axis = 0; axis < 3; ++axis) {
      double* const offsets = doubles_in(cells + linked::offset + 2 * axis) + lane;
      const Doubles period = hn::Set(doubles, space.period[axis]),
                    half = hn::Set(doubles, 0.5 * space.period[axis]);
      Doubles offset = hn::Load(doubles, offsets);
      offset = hn::IfThenElse(offset > half, offset - period,
                              hn::IfThenElse(offset < hn::Neg(half), offset + period, offset));
      hn::Store(offset, doubles, offsets);
      squared += offset * offset;
    }
    whole |= bits_of(doubles, hn::And(squared < hn::Set(doubles, target.radius_squared),
                                      squared <= hn::Set(doubles, target.longest_squared)))
             << lane;
  }
  return whole;
}

// These fill the offsets, and return those of `lanes` whose links are whole. `eighths` has twice each slot.

HWY_NOINLINE inline Bits follow_to_points(const LinkTarget& target, const Cell& eighths, Bits lanes,
                                          Cell* own_cells, Cell* cells) {
  RowOffsets offsets;
  for (size_t lane = 0; lane < width; lane += part)
    offsets.set(lane, get(eighths, lane), sizeof(detail::Point) / 2);
  const auto rows = RowsByOffset{static_cast<const std::byte*>(target.crowd.positions), &offsets}.from(0);
  for (size_t lane = 0; lane < width; lane += long_part) {
    const auto point = load_wide_rows(rows, lane);
    lanes &= ~(bits_of(longs, hn::TestBit(point[3], hn::Set(longs, detail::vacant_mark))) << lane);
    for (size_t axis = 0; axis < 3; ++axis) {
      const Doubles from = hn::Load(doubles, doubles_in(own_cells + own::position + 2 * axis) + lane);
      hn::Store(hn::BitCast(doubles, point[axis]) - from, doubles,
                doubles_in(cells + linked::offset + 2 * axis) + lane);
    }
  }
  return lanes & measure_links(target, cells);
}

HWY_NOINLINE inline Bits follow_to_far_fixed_points(const LinkTarget& target, const Cell& eighths, Bits lanes,
                                                    const Cell* own_cells, Cell* cells) {
  std::array<Cell, 3> units;
  for (size_t lane = 0; lane < width; lane += part) {
    const FourVectors point = load_quads(RowsByEighth{target.crowd.positions, eighths.words.data()}, lane);
    put(point.a, units[0], lane), put(point.b, units[1], lane), put(point.c, units[2], lane);
  }
  const double resolution = target.space.resolution;
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t lane = 0; lane < width; lane += long_part) {
      hn::Store(held_along(units[axis], lane, resolution) -
                    held_along(own_cells[own::units + axis], lane, resolution),
                doubles, doubles_in(cells + linked::offset + 2 * axis) + lane);
    }
  }
  return lanes & measure_links(target, cells);
}

HWY_INLINE Bits follow_to_fixed_points(const LinkTarget& target, const Cell& eighths, Bits lanes,
                                       const Cell* own_cells, Cell* cells) {
  static_assert(detail::vacant_mark == uint32_t{1} << 31);
  const RowsByEighth rows{target.crowd.positions, opaque(eighths.words.data())};
  const Doubles unit = hn::Set(doubles, target.space.resolution);
  const auto near = hn::Set(ints, static_cast<int32_t>(target.plainly_near));
  Bits vacant = 0, far = 0;
  HWY_UNROLL(2)
  for (size_t lane = 0; lane < width; lane += part) {
    const FourVectors point = load_quads(rows, lane);
    vacant |= signs_of(point.d) << lane;
    const auto measure = [&](size_t axis, Words to) HWY_ATTR {
      const auto difference = hn::BitCast(ints, to - get(own_cells[own::units + axis], lane));
      double* const offsets = doubles_in(cells + linked::offset + 2 * axis) + lane;
      hn::Store(unit * hn::PromoteTo(doubles, hn::LowerHalf(difference)), doubles, offsets);
      hn::Store(unit * hn::PromoteTo(doubles, hn::UpperHalf(hn::Half<decltype(ints)>(), difference)), doubles,
                offsets + long_part);
      return hn::BitCast(words, hn::Abs(difference));
    };
    const Words longest = hn::Max(hn::Max(measure(0, point.a), measure(1, point.b)), measure(2, point.c));
    far |= signs_of(hn::BitCast(words, near) - longest) << lane;
  }
  lanes &= ~vacant;
  return (far & lanes) == 0 ? lanes : follow_to_far_fixed_points(target, eighths, lanes, own_cells, cells);
}

inline const Cell* follow(const LinkTarget& target, const Cell& link_words, Frame& frame,
                          Cell* cells) noexcept {
  std::array<Words, width / part> slots;
  Bits lanes = 0;
  for (size_t i = 0; i < slots.size(); ++i) {
    slots[i] = get(link_words, i * part) - hn::Set(words, target.first_word);
    const auto leads_there =
        hn::Min(slots[i], hn::Set(words, (detail::unknown_link & detail::link_slot_mask) - 1)) == slots[i];
    lanes |= bits_of(words, leads_there) << i * part;
  }
  cells[linked::is_there].words[0] = lanes &= frame.active & frame.live;
  if (lanes == 0) return cells;

  // The other lanes read a slot that is known to be there.
  const Words stand_in = hn::Set(words, link_words.words[std::countr_zero(lanes)] - target.first_word);
  Cell eighths;
  for (size_t i = 0; i < slots.size(); ++i) {
    slots[i] = hn::IfThenElse(mask_of(lanes >> i * part), slots[i], stand_in);
    put(slots[i] + slots[i], eighths, i * part);
  }
  gather_group(
      *target.moves, target.crowd, target.visible_bytes,
      [&](size_t lane) HWY_ATTR { return slots[lane / part]; }, cells);
  const Bits whole = target.space.resolution == 0
                         ? follow_to_points(target, eighths, lanes, frame.cells(), cells)
                         : follow_to_fixed_points(target, eighths, lanes, frame.cells(), cells);
  cells[linked::is_there].words[0] = whole;
  return cells;
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
