// Brings the positions of some slots into lanes. See vectors.hpp.
#if HALO_VECTORS
namespace halo::HWY_NAMESPACE {

using Floats = hn::ScalableTag<float>;
using HalfWords = hn::Half<Words>;

/// A whole vector of slots, also at the end of a list, where the first is repeated.
class PaddedSlots {
 public:
  HWY_INLINE const uint32_t* from(const uint32_t* slots, size_t left) {
    if (HWY_LIKELY(left >= lanes)) return slots;
    const auto filled = hn::FirstN(Words(), left);
    store_words(hn::IfThenElse(filled, hn::MaskedLoad(filled, Words(), slots), every_word(*slots)),
                room_.data());
    return room_.data();
  }

 private:
  std::array<uint32_t, lanes> room_;
};

/// For the first pass over some slots, which finds few of their positions in the cache.
HWY_INLINE void prefetch_ahead(const auto* points, std::span<const uint32_t> slots, size_t done) {
  constexpr size_t ahead = 96;
  if (done + ahead + lanes > slots.size()) return;
  HWY_UNROLL(16)
  for (size_t i = 0; i < lanes; ++i) __builtin_prefetch(points + slots[done + ahead + i]);
}

/// Four words of one agent in each lane.
struct Quads {
  hn::Vec<Words> x, y, z, marks;
};

/// Word j of each four in a result comes from the same four of the jth row.
HWY_INLINE Quads transposed(hn::Vec<Words> a, hn::Vec<Words> b, hn::Vec<Words> c, hn::Vec<Words> d) {
  const hn::ScalableTag<uint64_t> longs;
  const auto first_xy = hn::BitCast(longs, hn::InterleaveLower(Words(), a, b));
  const auto last_xy = hn::BitCast(longs, hn::InterleaveLower(Words(), c, d));
  const auto first_rest = hn::BitCast(longs, hn::InterleaveUpper(Words(), a, b));
  const auto last_rest = hn::BitCast(longs, hn::InterleaveUpper(Words(), c, d));
  return {hn::BitCast(Words(), hn::InterleaveLower(longs, first_xy, last_xy)),
          hn::BitCast(Words(), hn::InterleaveUpper(longs, first_xy, last_xy)),
          hn::BitCast(Words(), hn::InterleaveLower(longs, first_rest, last_rest)),
          hn::BitCast(Words(), hn::InterleaveUpper(longs, first_rest, last_rest))};
}

/// A column that is indexed by slots times `scale`. An instruction can multiply an index by 8 at most.
template <class Position>
struct ScaledColumn {
  static constexpr uint32_t scale = sizeof(Position) / sizeof(uint64_t);
  const uint64_t* words;

  HWY_INLINE const Position& operator[](size_t scaled) const {
    return *reinterpret_cast<const Position*>(words + scaled);
  }
};

/// A pointer, or a ScaledColumn.
template <class Column, class Position>
concept ColumnOf = std::is_same_v<decltype(std::declval<Column>()[0]), const Position&>;

/// The last four words of the points of every fourth slot, side by side.
HWY_INLINE hn::Vec<Words> load_row(auto points, const uint32_t* slots) {
  const auto one = [&](size_t i) HWY_ATTR {
    return hn::Load(hn::FixedTag<uint32_t, 4>(),
                    reinterpret_cast<const uint32_t*>(&points[slots[i]] + 1) - 4);
  };
  const auto two = [&](size_t i)
                       HWY_ATTR { return hn::Combine(hn::FixedTag<uint32_t, 8>(), one(i + 4), one(i)); };
#if HWY_TARGET == HWY_AVX3
  return hn::Combine(Words(), two(8), two(0));
#else
  return two(0);
#endif
}

HWY_INLINE Quads gather_quads(auto points, const uint32_t* slots) {
  return transposed(load_row(points, slots), load_row(points, slots + 1), load_row(points, slots + 2),
                    load_row(points, slots + 3));
}

HWY_INLINE hn::Vec<PointTag> load_point(const Point& point) { return hn::Load(PointTag(), &point.x); }

/// Coordinates for as many agents as a vector has words.
struct WideCoordinates {
  Coordinates low, high;
};

HWY_INLINE hn::Vec<Words> joined(hn::Vec<HalfInts> low, hn::Vec<HalfInts> high) {
  return hn::BitCast(Words(), hn::Combine(Ints(), high, low));
}

HWY_INLINE WideCoordinates gather(ColumnOf<Point> auto points, double /*resolution*/, const uint32_t* slots) {
  return {transposed([&](size_t i) HWY_ATTR { return load_point(points[slots[i]]); }),
          transposed([&](size_t i) HWY_ATTR { return load_point(points[slots[double_lanes + i]]); })};
}

HWY_INLINE WideCoordinates gather(ColumnOf<FixedPoint> auto points, double resolution,
                                  const uint32_t* slots) {
  const Quads quads = gather_quads(points, slots);
  // AVX2 converts only signed numbers. The product and the sum are exact.
  const auto centred = [](hn::Vec<Words> units)
                           HWY_ATTR { return hn::BitCast(Ints(), hn::Xor(units, every_word(1U << 31))); };
  const auto scaled = [&](hn::Vec<HalfInts> units) HWY_ATTR {
    return hn::MulAdd(hn::PromoteTo(Doubles(), units), every_double(resolution),
                      every_double(0x1p31 * resolution));
  };
  const auto low = [&](hn::Vec<Words> units)
                       HWY_ATTR { return scaled(hn::LowerHalf(HalfInts(), centred(units))); };
  const auto high = [&](hn::Vec<Words> units)
                        HWY_ATTR { return scaled(hn::UpperHalf(HalfInts(), centred(units))); };
  return {{low(quads.x), low(quads.y), low(quads.z)}, {high(quads.x), high(quads.y), high(quads.z)}};
}

HWY_INLINE hn::Vec<Words> gather_marks(ColumnOf<FixedPoint> auto points, const uint32_t* slots) {
  return gather_quads(points, slots).marks;
}

HWY_INLINE hn::Vec<Words> gather_marks(ColumnOf<Point> auto points, const uint32_t* slots) {
  return gather_quads(points, slots).z;  // the double z fills the first two words
}

/// A bit for each lane that has all of the `required` bits.
HWY_INLINE uint32_t have(hn::Vec<Words> marks, hn::Vec<Words> required) {
  return equal(hn::And(marks, required), required);
}

HWY_INLINE hn::Vec<Doubles> squared_lengths(const Coordinates& v) {
  return hn::Add(hn::Add(hn::Mul(v.x, v.x), hn::Mul(v.y, v.y)), hn::Mul(v.z, v.z));
}

HWY_INLINE hn::Vec<Doubles> nearest_images(hn::Vec<Doubles> differences, double period) {
  const auto beyond = hn::Gt(hn::Abs(differences), every_double(0.5 * period));
  return hn::Sub(differences,
                 hn::IfThenElseZero(beyond, hn::CopySignToAbs(every_double(period), differences)));
}

HWY_INLINE WideCoordinates differences(ColumnOf<Point> auto selves, auto others, double /*resolution*/,
                                       const uint32_t* self, const uint32_t* other) {
  const auto of = [&](size_t i)
                      HWY_ATTR { return hn::Sub(load_point(others[other[i]]), load_point(selves[self[i]])); };
  return {transposed(of), transposed([&](size_t i) HWY_ATTR { return of(double_lanes + i); })};
}

HWY_INLINE WideCoordinates differences(ColumnOf<FixedPoint> auto selves, auto others, double resolution,
                                       const uint32_t* self, const uint32_t* other) {
  const WideCoordinates from = gather(selves, resolution, self), to = gather(others, resolution, other);
  return {
      {hn::Sub(to.low.x, from.low.x), hn::Sub(to.low.y, from.low.y), hn::Sub(to.low.z, from.low.z)},
      {hn::Sub(to.high.x, from.high.x), hn::Sub(to.high.y, from.high.y), hn::Sub(to.high.z, from.high.z)}};
}

/// Turns differences into offsets, by the shortest way round periodic walls.
class Images {
 public:
  explicit Images(Vec3 period) : period_(period), direct_(0.5 * std::min({period.x, period.y, period.z})) {}

  /// Returns their squared lengths.
  HWY_INLINE hn::Vec<Doubles> choose_nearest(Coordinates& v) const {
    const auto squares = squared_lengths(v);
    if (HWY_LIKELY(hn::AllFalse(Doubles(), hn::Ge(squares, every_double(direct_ * direct_))))) return squares;
    v = {nearest_images(v.x, period_.x), nearest_images(v.y, period_.y), nearest_images(v.z, period_.z)};
    return squared_lengths(v);
  }

 private:
  Vec3 period_;
  double direct_;  ///< a shorter difference is an offset as it stands
};

}  // namespace halo::HWY_NAMESPACE
#endif
