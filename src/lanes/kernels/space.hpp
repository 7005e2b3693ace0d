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

/// What Space::held does for one axis of FixedPoints.
HWY_INLINE Doubles held_along(const Cell& units, size_t lane, double resolution) {
  constexpr hn::Half<decltype(ints)> half;
  const auto centred =
      hn::Load(half, reinterpret_cast<const int32_t*>(&units.words[lane])) ^ hn::Set(half, INT32_MIN);
  return (hn::PromoteTo(doubles, centred) + hn::Set(doubles, 0x1p31)) * hn::Set(doubles, resolution);
}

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
    const double origin = space.origin[axis];
    for (size_t lane = 0; lane < width; lane += long_part) {
      Doubles at = held_along(cells[own::units + axis], lane, resolution);
      if (origin != 0) [[unlikely]] {
        const Doubles period = hn::Set(doubles, space.period[axis]);
        at += hn::Set(doubles, origin);
        at = hn::IfThenElse(at >= period, at - period, at);
      }
      place(at, axis, lane);
    }
  }
}

/// Positions and visible fields are asked for earlier than other columns, since links lead there too. Those of the slots behind are taken to be in a cache still.
constexpr uint32_t slots_seen_ahead = 32, slots_seen_behind = 2048;

inline void load(const Moves& moves, const GroupColumns& group, const detail::Space& space, Cell* cells) {
  const size_t position_bytes = width * space.position_bytes();
  detail::prefetch(group.positions, slots_seen_ahead / width * position_bytes, position_bytes);
  load_positions(group.positions, space, cells);
  load_fields(moves, group, cells);
  cells[own::dead].words[0] = 0;
}

inline void store(const Moves& moves, const GroupColumns& group, Bits present, Bits kept, Cell* cells,
                  detail::Outcomes& outcomes, size_t first) {
  const size_t visible_bytes = width * group.visible_bytes;
  detail::prefetch(group.visible, slots_seen_ahead / width * visible_bytes, visible_bytes);
  store_fields(moves, group, present, kept, cells);
  detail::prefetch(group.written.visible, groups_ahead * visible_bytes, visible_bytes);
  copy_bytes(cells + own::target, 2 * sizeof(Cell), &outcomes.x[first]);
  copy_bytes(cells + own::target + 2, 2 * sizeof(Cell), &outcomes.y[first]);
  copy_bytes(cells + own::target + 4, 2 * sizeof(Cell), &outcomes.z[first]);
  constexpr hn::FixedTag<uint8_t, width> bytes;
  const uint64_t dead = cells[own::dead].words[0];
  hn::Store(
      hn::IfThenElseZero(hn::LoadMaskBits(bytes, reinterpret_cast<const uint8_t*>(&dead)), hn::Set(bytes, 1)),
      bytes, &outcomes.dead[first]);
}

inline Bits load_links(const Cell& link_words, Cell& cell) {
  Bits unknown = 0;
  for (size_t lane = 0; lane < width; lane += part) {
    const Words word = get(link_words, lane);
    put(word, cell, lane);
    unknown |= bits_of(words, word == hn::Set(words, detail::unknown_link)) << lane;
  }
  return unknown;
}

inline void prefetch_linked(const Cell& link_words, uint32_t first, const detail::Crowd& crowd, size_t position_bytes, size_t visible_bytes) {
  Bits far = 0;
  for (size_t lane = 0; lane < width; lane += part) {
    const Words word = get(link_words, lane);
    const auto is_far = word - hn::Set(words, first - slots_seen_behind) > hn::Set(words, slots_seen_behind + slots_seen_ahead - groups_ahead * width);
    far |= bits_of(words, hn::And(is_far, word < hn::Set(words, detail::link_slot_mask))) << lane;
  }
  for (; far != 0; far &= far - 1) {
    const size_t slot = link_words.words[std::countr_zero(far)];
    detail::prefetch(crowd.positions, slot * position_bytes);
    detail::prefetch(crowd.visible, slot * visible_bytes);
    detail::prefetch(crowd.visible, (slot + 1) * visible_bytes - 1);
  }
}

/// Takes the nearest image of each offset in `cells`. Returns the lanes whose links are not too long.
inline Bits measure_links(const LinkTarget& target, const detail::Space& space, Cell* cells) {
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

/// Both of these fill the offsets, and return those of `lanes` whose links are whole.
HWY_INLINE Bits follow_to_points(const LinkTarget& target, const uint32_t* slots, Bits lanes,
                                 const detail::Space& space, Cell* own_cells, Cell* cells) {
  const RowsBySlot rows{static_cast<const std::byte*>(target.crowd.positions), sizeof(detail::Point), slots};
  for (size_t lane = 0; lane < width; lane += long_part) {
    const auto point = load_wide_rows(rows, lane);
    lanes &= ~(bits_of(longs, hn::TestBit(point[3], hn::Set(longs, detail::vacant_mark))) << lane);
    for (size_t axis = 0; axis < 3; ++axis) {
      const Doubles from = hn::Load(doubles, doubles_in(own_cells + own::position + 2 * axis) + lane);
      hn::Store(hn::BitCast(doubles, point[axis]) - from, doubles,
                doubles_in(cells + linked::offset + 2 * axis) + lane);
    }
  }
  return lanes & measure_links(target, space, cells);
}

HWY_INLINE Bits follow_to_fixed_points(const LinkTarget& target, const uint32_t* slots, Bits lanes,
                                       const detail::Space& space, const Cell* own_cells, Cell* cells) {
  const RowsBySlot rows{static_cast<const std::byte*>(target.crowd.positions), sizeof(detail::FixedPoint),
                        slots};
  const double resolution = space.resolution;
  std::array<Cell, 3> units;
  Bits far = 0;
  HWY_UNROLL(2)
  for (size_t lane = 0; lane < width; lane += part) {
    const FourVectors point = load_quads(rows, 0, lane);
    lanes &= ~(bits_of(ints, hn::BitCast(ints, point.d) < hn::Zero(ints)) << lane);
    const auto measure = [&](size_t axis, Words to) HWY_ATTR {
      const Words from = get(own_cells[own::units + axis], lane);
      const auto difference = hn::BitCast(ints, to - from);
      double* const offsets = doubles_in(cells + linked::offset + 2 * axis) + lane;
      const Doubles unit = hn::Set(doubles, resolution);
      hn::Store(unit * hn::PromoteTo(doubles, hn::LowerHalf(difference)), doubles, offsets);
      hn::Store(unit * hn::PromoteTo(doubles, hn::UpperHalf(hn::Half<decltype(ints)>(), difference)), doubles,
                offsets + long_part);
      put(to, units[axis], lane);
      return hn::Max(to, from) - hn::Min(to, from);
    };
    const Words longest = hn::Max(hn::Max(measure(0, point.a), measure(1, point.b)), measure(2, point.c));
    far |= bits_of(words, longest > hn::Set(words, target.plainly_near)) << lane;
  }
  if ((far & lanes) == 0) [[likely]] {
    return lanes;
  }
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t lane = 0; lane < width; lane += long_part) {
      hn::Store(held_along(units[axis], lane, resolution) -
                    held_along(own_cells[own::units + axis], lane, resolution),
                doubles, doubles_in(cells + linked::offset + 2 * axis) + lane);
    }
  }
  return lanes & measure_links(target, space, cells);
}

inline void follow(const LinkTarget& target, const Cell& link_words, const detail::Space& space, Frame& frame,
                   Cell* cells) {
  static_assert(detail::vacant_mark == uint32_t{1} << 31);
  const Words base = hn::Set(words, target.choice << detail::link_slot_bits);
  Bits lanes = 0;
  for (size_t lane = 0; lane < width; lane += part) {
    const Words word = get(link_words, lane);
    lanes |= bits_of(words, word - base < hn::Set(words, detail::unknown_link & detail::link_slot_mask))
             << lane;
  }
  lanes &= target.moves != nullptr ? frame.active & frame.live : 0;
  Bits whole = 0;
  if (lanes != 0) {
    // The other lanes read a slot that is known to be there.
    const Words stand_in = hn::Set(words, link_words.words[std::countr_zero(lanes)]);
    Cell slots;
    for (size_t lane = 0; lane < width; lane += part)
      put(hn::IfThenElse(mask_of(lanes >> lane), get(link_words, lane), stand_in) - base, slots, lane);
    gather_group(*target.moves, target.crowd, target.visible_bytes, slots.words.data(), cells);
    whole = space.resolution == 0
                ? follow_to_points(target, slots.words.data(), lanes, space, frame.cells(), cells)
                : follow_to_fixed_points(target, slots.words.data(), lanes, space, frame.cells(), cells);
  }
  cells[linked::is_there].words[0] = whole;
  frame.live &= ~(lanes & ~whole);
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
