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

  HWY_INLINE explicit PointGroup(const FixedPoint* points)
      : rows_{load_words(&points[0].x), load_words(&points[in_row].x), load_words(&points[2 * in_row].x),
              load_words(&points[3 * in_row].x)} {}

  HWY_INLINE static hn::Vec<Words> agent_of_lane() {
    const auto lane = hn::Iota(Words(), 0);
    return hn::Add(hn::Mul(hn::And(lane, every_word(3)), every_word(in_row)), hn::ShiftRight<2>(lane));
  }
  HWY_INLINE static hn::Vec<Words> lane_of_agent() {
    const auto agent = hn::Iota(Words(), 0);
    return hn::Add(hn::ShiftLeft<2>(hn::And(agent, every_word(in_row - 1))),
                   hn::ShiftRight<std::countr_zero(in_row)>(agent));
  }

  HWY_INLINE hn::Vec<Words> marks() const { return transposed(rows_[0], rows_[1], rows_[2], rows_[3]).marks; }
  /// In ticks: a saturated byte for each axis, and a fourth that means nothing.
  HWY_INLINE hn::Vec<Chars> moves_from(const PointGroup& before, hn::Vec<Words> tick_bits) const {
    const auto row = [&](size_t i) HWY_ATTR {
      return hn::Sub(hn::Shr(rows_[i], tick_bits), hn::Shr(before.rows_[i], tick_bits)).raw;
    };
#if HWY_TARGET == HWY_AVX3
    return {_mm512_packs_epi16(_mm512_packs_epi32(row(0), row(1)), _mm512_packs_epi32(row(2), row(3)))};
#else
    return {_mm256_packs_epi16(_mm256_packs_epi32(row(0), row(1)), _mm256_packs_epi32(row(2), row(3)))};
#endif
  }
  HWY_INLINE void store_with(hn::Vec<Words> marks, FixedPoint* points) const {
    const auto store = [&](size_t row, hn::Vec<Words> its_marks) HWY_ATTR {
#if HWY_TARGET == HWY_AVX3
      store_words({_mm512_mask_blend_epi32(0x8888, rows_[row].raw, its_marks.raw)}, &points[row * in_row].x);
#else
      store_words({_mm256_blend_epi32(rows_[row].raw, its_marks.raw, 0x88)}, &points[row * in_row].x);
#endif
    };
    store(0, hn::Broadcast<0>(marks));
    store(1, hn::Broadcast<1>(marks));
    store(2, hn::Broadcast<2>(marks));
    store(3, marks);
  }

 private:
  std::array<hn::Vec<Words>, 4> rows_;
};

/// Min and Max give their second argument if the first is NaN, which so counts as too large to hold.
HWY_INLINE hn::Vec<Words> extent_marks(const float* extents, float per_tick) {
  const auto ticks = hn::Mul(hn::LoadU(Floats(), extents), hn::Set(Floats(), per_tick));
  const auto held = hn::Max(hn::Min(ticks, hn::Set(Floats(), mark::largest_extent)), hn::Zero(Floats()));
  const auto in_low_bits = hn::BitCast(Words(), hn::Add(hn::Floor(held), hn::Set(Floats(), 0x1p23F + 1)));
  return hn::ShiftLeft<mark::extent_shift>(hn::And(in_low_bits, every_word(mark::largest_extent)));
}

/// The columns begin at the page. It rewrites the bytes of all slots in a group that shows an agent.
template <Marking::Anchors anchors>
PageSlots mark_page(const Marking marking, const PageSlots shown, FixedPoint* now, const FixedPoint* before,
                    const float* extents) {
  using GroupBits = std::array<hwy::UnsignedFromSize<lanes / 8>, page_slots / lanes>;
  auto bits = std::bit_cast<GroupBits>(shown.bits);
  const auto agent_of_lane = PointGroup::agent_of_lane(), lane_of_agent = PointGroup::lane_of_agent();
  const auto bit_of_lane = hn::Shl(every_word(1), agent_of_lane);
  const auto tick_bits = every_word(marking.tick_bits), stray_bits = every_word(mark::stray_bits);
  for (size_t first = 0; first < page_slots; first += lanes) {
    const uint32_t present = bits[first / lanes];
    if (present == 0) continue;
    const PointGroup at(now + first);
    auto marks = every_word(0);
    if (extents != nullptr)
      marks = permuted(extent_marks(extents + first, marking.per_extent_tick), agent_of_lane);
    if constexpr (anchors == Marking::Anchors::set) marks = hn::Or(marks, every_word(mark::anchored));
    if constexpr (anchors == Marking::Anchors::follow) {
      const PointGroup was(before + first);
      const auto moved = hn::SaturatedAdd(hn::BitCast(Chars(), was.marks()), at.moves_from(was, tick_bits));
      const auto strays = hn::And(hn::BitCast(Words(), hn::Max(moved, hn::Set(Chars(), -127))), stray_bits);
      const auto near = hn::Lt(hn::BitCast(Ints(), squared_distances(strays, every_word(0))),
                               hn::BitCast(Ints(), every_word(marking.skin_squared + 1)));
      const auto if_anchored = hn::Or(marks, every_word(mark::anchored));
      const auto stays = hn::VecFromMask(
          Words(),
          hn::And(hn::RebindMask(Words(), near), hn::Eq(hn::AndNot(stray_bits, was.marks()), if_anchored)));
      marks = hn::OrAnd(marks, stays, hn::Or(if_anchored, strays));
      bits[first / lanes] =
          present & bits_of(hn::MaskFromVec(hn::BitCast(Ints(), permuted(stays, lane_of_agent))));
    }
    if (present != filled_by(lanes))
      marks = hn::IfThenElse(hn::TestBit(every_word(present), bit_of_lane), marks, at.marks());
    at.store_with(marks, now + first);
  }
  if (anchors == Marking::Anchors::none) bits = {};
  return {shown.first, std::bit_cast<decltype(shown.bits)>(bits)};
}

/// Gives the points of a page in ticks, modulo 2^32, with their marks: at least those that mark_page reads.
inline void round_to_ticks(const PageSlots shown, const Point* points, double per_tick, FixedPoint* out) {
  const hn::FixedTag<uint32_t, 8> eight;
  const auto is_coordinate = hn::FirstN(PointTag(), 3);
  const auto rounded = [&](const Point& point) HWY_ATTR {
    const auto all = load_point(point);
    const auto ticks = hn::MulAdd(hn::IfThenElseZero(is_coordinate, all), hn::Set(PointTag(), per_tick),
                                  hn::Set(PointTag(), 0x1.8p52));
    return hn::BitCast(eight, hn::IfThenElse(is_coordinate, ticks, all));
  };
  for (size_t first = 0; first < page_slots; first += lanes) {
    if (lanes_of(shown, first) == 0) continue;
    HWY_UNROLL(8)
    for (size_t i = first; i < first + lanes; i += 2)
      hn::StoreU(hn::ConcatEven(eight, rounded(points[i + 1]), rounded(points[i])), eight, &out[i].x);
  }
}

#else

inline void round_to_ticks(const PageSlots shown, const Point* points, double per_tick, FixedPoint* out) {
  const auto ticks = [&](double at) {
    return static_cast<uint32_t>(std::bit_cast<uint64_t>(at * per_tick + 0x1.8p52));
  };
  shown.for_each([&](size_t i) {
    out[i] = {ticks(points[i].x), ticks(points[i].y), ticks(points[i].z),
              static_cast<uint32_t>(points[i].marks)};
  });
}

template <Marking::Anchors anchors>
PageSlots mark_page(const Marking marking, const PageSlots shown, FixedPoint* now, const FixedPoint* before,
                    const float* extents) {
  PageSlots anchored{shown.first};
  shown.for_each([&](uint32_t i) {
    const float extent = extents == nullptr ? INFINITY : std::max(extents[i] * marking.per_extent_tick, 0.0F);
    const uint32_t marks =
        extent < mark::largest_extent ? (static_cast<uint32_t>(extent) + 1) << mark::extent_shift : 0;
    uint32_t if_anchored = marks | mark::anchored;
    bool stays = anchors == Marking::Anchors::set;
    if (anchors == Marking::Anchors::follow && (before[i].marks & ~mark::stray_bits) == if_anchored) {
      const std::array to{now[i].x, now[i].y, now[i].z}, from{before[i].x, before[i].y, before[i].z};
      int64_t squares = 0;
      for (size_t axis = 0; axis < 3; ++axis) {
        const int64_t move = int64_t{to[axis] >> marking.tick_bits} - (from[axis] >> marking.tick_bits);
        const int64_t stray =
            std::clamp<int64_t>(static_cast<int8_t>(before[i].marks >> 8 * axis) + move, -127, 127);
        if_anchored |= (stray & 255) << 8 * axis;
        squares += stray * stray;
      }
      stays = squares <= marking.skin_squared;
    }
    now[i].marks = stays ? if_anchored : marks;
    if (stays) anchored.add(i);
  });
  return anchored;
}

#endif

inline PageSlots set_marks(const Marking& marking, const PageSlots& shown, void* now, const void* before,
                           const float* extents) {
  using enum Marking::Anchors;
  auto* const mark = marking.anchors == follow ? mark_page<follow>
                     : marking.anchors == set  ? mark_page<set>
                                               : mark_page<none>;
  if (marking.anchors != follow) before = now;
  if (marking.per_tick == 0) {
    return mark(marking, shown, static_cast<FixedPoint*>(now) + shown.first,
                static_cast<const FixedPoint*>(before) + shown.first, extents);
  }
  Point* const points = static_cast<Point*>(now) + shown.first;
  const Point* const points_before = static_cast<const Point*>(before) + shown.first;
  std::array<FixedPoint, page_slots> ticks, ticks_before;
  round_to_ticks(shown, points, marking.per_tick, ticks.data());
  if (marking.anchors == follow) round_to_ticks(shown, points_before, marking.per_tick, ticks_before.data());
  const PageSlots anchored = mark(marking, shown, ticks.data(), ticks_before.data(), extents);
  shown.for_each([&](size_t i) HWY_ATTR { points[i].marks = ticks[i].marks; });
  return anchored;
}

}  // namespace halo::HWY_NAMESPACE
