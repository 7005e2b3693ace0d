// SearchKernels::set_marks, which tells who is still near its anchor. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

HWY_INLINE uint32_t lanes_of(const PageSlots& page, size_t first) {
  return page.bits[first / 64] >> first % 64 & filled_by(lanes);
}

HWY_INLINE hn::Vec<Words> permuted(hn::Vec<Words> items, hn::Vec<Words> from) {
  return hn::TableLookupLanes(items, hn::IndicesFromVec(Words(), from));
}

/// Points that lie side by side are loaded four rows at a time, so lane 4k + j has the kth agent of row j.
class PointGroup {
 public:
  static constexpr uint32_t in_row = lanes / 4;

  HWY_INLINE static Quads load(const FixedPoint* points) {
    return transposed(load_words(&points[0].x), load_words(&points[in_row].x),
                      load_words(&points[2 * in_row].x), load_words(&points[3 * in_row].x));
  }
  HWY_INLINE static hn::Vec<Words> agent_of_lane() {
    const auto lane = hn::Iota(Words(), 0);
    return hn::Add(hn::Mul(hn::And(lane, every_word(3)), every_word(in_row)), hn::ShiftRight<2>(lane));
  }
  HWY_INLINE static hn::Vec<Words> lane_of_agent() {
    const auto agent = hn::Iota(Words(), 0);
    return hn::Add(hn::ShiftLeft<2>(hn::And(agent, every_word(in_row - 1))),
                   hn::ShiftRight<std::countr_zero(in_row)>(agent));
  }
  HWY_INLINE static void store_marks(hn::Vec<Words> marks, hn::Mask<Words> fourth_words, FixedPoint* points) {
    const auto store = [&](size_t row, hn::Vec<Words> its_marks) HWY_ATTR {
      uint32_t* const words = &points[row * in_row].x;
      store_words(hn::IfThenElse(fourth_words, its_marks, load_words(words)), words);
    };
    store(0, hn::Broadcast<0>(marks));
    store(1, hn::Broadcast<1>(marks));
    store(2, hn::Broadcast<2>(marks));
    store(3, marks);
  }
};

HWY_INLINE hn::Vec<Words> extent_marks(const float* extents, float per_tick) {
  const auto ticks = hn::Mul(hn::LoadU(Floats(), extents), hn::Set(Floats(), per_tick));
  const auto whole = hn::ConvertTo(Ints(), hn::Min(ticks, hn::Set(Floats(), mark::largest_extent)));
  return hn::ShiftLeft<mark::extent_shift>(
      hn::And(hn::Add(hn::BitCast(Words(), whole), every_word(1)), every_word(mark::largest_extent)));
}

/// The columns begin at the page. It rewrites the bytes of all slots in a group that shows an agent.
inline PageSlots mark_page(const Marking marking, const PageSlots shown, FixedPoint* now,
                           const FixedPoint* before, const float* extents) {
  PageSlots anchored{shown.first};
  const auto agent_of_lane = PointGroup::agent_of_lane(), lane_of_agent = PointGroup::lane_of_agent();
  const auto bit_of_lane = hn::Shl(every_word(1), agent_of_lane);
  const auto fourth_words = hn::Eq(hn::And(hn::Iota(Words(), 0), every_word(3)), every_word(3));
  const auto tick_bits = every_word(marking.tick_bits);
  for (size_t first = 0; first < page_slots; first += lanes) {
    const uint32_t present = lanes_of(shown, first);
    if (present == 0) continue;
    const Quads at = PointGroup::load(now + first);
    auto marks = every_word(0);
    if (extents != nullptr)
      marks = permuted(extent_marks(extents + first, marking.per_extent_tick), agent_of_lane);
    if (marking.anchors != Marking::Anchors::none) {
      const auto x = hn::Shr(at.x, tick_bits), y = hn::Shr(at.y, tick_bits), z = hn::Shr(at.z, tick_bits);
      const auto anchor = hn::Or3(packed_bytes(x, y, z), marks, every_word(mark::anchored));
      if (marking.anchors == Marking::Anchors::follow) {
        const Quads was = PointGroup::load(before + first);
        const auto move = [&](hn::Vec<Words> to, hn::Vec<Words> units) HWY_ATTR {
          const auto from = hn::Shr(units, tick_bits);
          return hn::Sub(hn::Max(from, to), hn::Min(from, to));
        };
        const auto far = hn::AndNot(every_word(Marking::longest_move),
                                    hn::Or3(move(x, was.x), move(y, was.y), move(z, was.z)));
        const auto changed = hn::AndNot(every_word(mark::anchor_bits), hn::Xor(anchor, was.marks));
        const auto near = hn::Lt(squared_distances(anchor, was.marks), every_word(marking.skin_squared + 1));
        marks = hn::IfThenElse(hn::And(near, hn::Eq(hn::Or(far, changed), every_word(0))), was.marks, marks);
      } else {
        marks = anchor;
      }
      const uint64_t bits = present & have(permuted(marks, lane_of_agent), every_word(mark::anchored));
      anchored.bits[first / 64] |= bits << first % 64;
    }
    PointGroup::store_marks(hn::IfThenElse(hn::TestBit(every_word(present), bit_of_lane), marks, at.marks),
                            fourth_words, now + first);
  }
  return anchored;
}

#else

inline PageSlots mark_page(const Marking& marking, const PageSlots& shown, FixedPoint* now,
                           const FixedPoint* before, const float* extents) {
  PageSlots anchored{shown.first};
  const bool follows = marking.anchors == Marking::Anchors::follow;
  for (uint32_t i = 0; i < page_slots; ++i) {
    if (!shown.has(i)) continue;
    const float extent = extents == nullptr ? INFINITY : extents[i] * marking.per_extent_tick;
    const uint32_t marks =
        extent < mark::largest_extent ? (static_cast<uint32_t>(extent) + 1) << mark::extent_shift : 0;
    const FixedPoint was = follows ? before[i] : now[i];
    const std::array to{now[i].x, now[i].y, now[i].z}, from{was.x, was.y, was.z};
    uint32_t anchor = marks | mark::anchored, squares = 0;
    bool stays = marking.anchors != Marking::Anchors::none;
    for (size_t axis = 0; axis < 3; ++axis) {
      const uint32_t ticks = to[axis] >> marking.tick_bits;
      anchor |= (ticks & 255) << 8 * axis;
      const int32_t away = static_cast<int32_t>((ticks - (was.marks >> 8 * axis)) << 24) >> 24;
      squares += away * away;
      stays &= std::abs(int64_t{ticks} - (from[axis] >> marking.tick_bits)) <= Marking::longest_move;
    }
    if (follows) stays &= squares <= marking.skin_squared && (anchor ^ was.marks) <= mark::anchor_bits;
    now[i].marks = !stays ? marks : follows ? was.marks : anchor;
    if (stays) anchored.add(i);
  }
  return anchored;
}

#endif

inline PageSlots set_marks(const Marking& marking, const PageSlots& shown, void* now, const void* before,
                           const float* extents) {
  if (marking.anchors != Marking::Anchors::follow) before = now;
  if (marking.per_tick == 0) {
    return mark_page(marking, shown, static_cast<FixedPoint*>(now) + shown.first,
                     static_cast<const FixedPoint*>(before) + shown.first, extents);
  }
  const auto in_ticks = [per_tick = marking.per_tick](const Point& point) HWY_ATTR {
    const auto ticks = [&](double at) HWY_ATTR {
      return static_cast<uint32_t>(std::bit_cast<uint64_t>(at * per_tick + 0x1.8p52));
    };
    return FixedPoint{ticks(point.x), ticks(point.y), ticks(point.z), static_cast<uint32_t>(point.marks)};
  };
  Point* const points = static_cast<Point*>(now) + shown.first;
  const Point* const points_before = static_cast<const Point*>(before) + shown.first;
  std::array<FixedPoint, page_slots> ticks{}, ticks_before;
  if (marking.anchors != Marking::Anchors::none) {
    shown.for_each([&](size_t i) HWY_ATTR {
      ticks[i] = in_ticks(points[i]);
      ticks_before[i] = in_ticks(points_before[i]);
    });
  }
  const PageSlots anchored = mark_page(marking, shown, ticks.data(), ticks_before.data(), extents);
  shown.for_each([&](size_t i) HWY_ATTR { points[i].marks = ticks[i].marks; });
  return anchored;
}

}  // namespace halo::HWY_NAMESPACE
