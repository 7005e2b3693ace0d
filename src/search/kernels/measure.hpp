// SearchKernels::measure: the stage between the search and a model's term. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

/// Covers the rounding of a term's own test of two extents, which is the exact one.
constexpr double extent_allowance = 1 + 0x1p-16;

/// What of the marks of the two ends is tested.
enum class Tested : uint8_t { nothing, required_marks, extents_too };

#if HALO_VECTORS

HWY_INLINE hn::Vec<Doubles> compressed(hn::Vec<Doubles> items, uint32_t kept) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_maskz_compress_pd(kept, items.raw)};
#else
  const uint32_t spread = (kept & 1) | (kept & 2) << 1 | (kept & 4) << 2 | (kept & 8) << 3;
  return hn::BitCast(Doubles(), compressed(hn::BitCast(Words(), items), size_t{3} * spread));
#endif
}

/// Appends a vector of pairs at a time to some PairColumns. It takes scaled slots.
template <class Position, Tested tested>
class PairWriter {
 public:
  PairWriter(const PairGeometry& geometry, PairColumns& pairs)
      : geometry_(geometry),
        selves_({static_cast<const uint64_t*>(geometry.self.positions.column)}),
        others_({static_cast<const uint64_t*>(geometry.other.positions.column)}),
        images_(geometry.self.positions.period),
        pairs_(pairs) {}

  size_t count = 0;
  uint32_t coincident = 0;

  HWY_INLINE void add(const uint32_t* self, const uint32_t* other, uint32_t kept) {
    auto [low, high] = differences(selves_, others_, geometry_.self.positions.resolution, self, other);
    auto low_limit = every_double(geometry_.range), high_limit = low_limit;
    if constexpr (tested != Tested::nothing)
      kept &= signs_of(have_required(gather_marks(selves_, self), gather_marks(others_, other)));
    if constexpr (tested == Tested::extents_too) {
      const auto share =
          hn::Min(reaches(gather_marks(selves_, self), gather_marks(others_, other)), hn::Set(Floats(), 1));
      const hn::Half<Floats> half;
      low_limit = hn::Mul(low_limit, hn::PromoteTo(Doubles(), hn::LowerHalf(half, share)));
      high_limit = hn::Mul(high_limit, hn::PromoteTo(Doubles(), hn::UpperHalf(half, share)));
    }
    const auto low_squares = images_.choose_nearest(low), high_squares = images_.choose_nearest(high);
    const uint32_t low_kept = kept & bits_of(hn::Lt(low_squares, hn::Mul(low_limit, low_limit)));
    const uint32_t high_kept =
        kept >> double_lanes & bits_of(hn::Lt(high_squares, hn::Mul(high_limit, high_limit)));
    if (geometry_.as_floats && store_as_floats(low, high, self, other, low_kept | high_kept << double_lanes))
      return;
    auto turned = every_word(0);
    if (geometry_.oriented) {
      coincident |= (low_kept & bits_of(hn::Eq(low_squares, every_double(0)))) |
                    (high_kept & bits_of(hn::Eq(high_squares, every_double(0))));
      turned = joined(orient(low), orient(high));
    }
    store_offsets(low, low_kept, count);
    store_offsets(high, high_kept, count + std::popcount(low_kept));
    store_slots(self, other, turned, low_kept | high_kept << double_lanes);
  }

  /// For FixedPoints and a term that takes floats, with twice the lanes. False, and nothing is
  /// added, if floats cannot tell whether a pair is in range, or if a periodic wall may lie between the two.
  HWY_INLINE bool add_in_floats(const uint32_t* self, const uint32_t* other, uint32_t kept) {
    const auto rows_of = [](auto points, const uint32_t* slots) HWY_ATTR __attribute__((always_inline)) {
      return std::array{load_row(points, slots), load_row(points, slots + 1), load_row(points, slots + 2),
                        load_row(points, slots + 3)};
    };
    const auto from = rows_of(selves_, self), to = rows_of(others_, other);
    Quads units = transposed(hn::Sub(to[0], from[0]), hn::Sub(to[1], from[1]), hn::Sub(to[2], from[2]),
                             hn::Sub(to[3], from[3]));
    const auto self_marks = transposed(from[0], from[1], from[2], from[3]).marks,
               other_marks = hn::Add(self_marks, units.marks);
    // Here and below, a condition is the sign of a word. So all are tested at once.
    auto counts = every_word(~0U);
    if constexpr (tested != Tested::nothing) counts = have_required(self_marks, other_marks);

    hn::Vec<Floats> x, y, z, squares;
    const auto convert = [&]() HWY_ATTR __attribute__((always_inline)) {
      const auto real = [](hn::Vec<Words> v)
                            HWY_ATTR { return hn::ConvertTo(Floats(), hn::BitCast(Ints(), v)); };
      x = real(units.x), y = real(units.y), z = real(units.z);
      squares = hn::MulAdd(x, x, hn::MulAdd(y, y, hn::Mul(z, z)));
    };
    const auto under = [&](hn::Vec<Floats> square) HWY_ATTR __attribute__((always_inline)) {
      return hn::Sub(hn::BitCast(Words(), squares), hn::BitCast(Words(), square));
    };
    const auto at_the_edge = [&]() HWY_ATTR __attribute__((always_inline)) {
      return hn::Xor(under(inner_square_), under(outer_square_));
    };
    convert();
    const auto zero = every_word(0);
    const auto is_level = [&](hn::Vec<Words> along) HWY_ATTR __attribute__((always_inline)) {
      return hn::And(hn::VecFromMask(Words(), hn::Eq(along, zero)), turning_sign_);
    };
    auto deciding = units.z;
    const auto is_usual = hn::AndNot(hn::Or(at_the_edge(), is_level(deciding)), under(direct_square_));
    if (HWY_UNLIKELY(signs_of(hn::AndNot(is_usual, counts)) != 0)) {
      if (signs_of(under(direct_square_)) != all_lanes) {
        choose_nearest(units.x, geometry_.near_periods[0]);
        choose_nearest(units.y, geometry_.near_periods[1]);
        choose_nearest(units.z, geometry_.near_periods[2]);
        convert();
      }
      if (signs_of(hn::AndNot(hn::AndNot(at_the_edge(), under(direct_square_)), counts)) != 0) return false;
      const auto flat = hn::IfThenElse(hn::Eq(units.y, zero), units.x, units.y);
      deciding = hn::IfThenElse(hn::Eq(units.z, zero), flat, units.z);
      coincident |= kept & signs_of(hn::And(is_level(deciding), counts));
    }
    counts = hn::And(counts, under(inner_square_));
    if constexpr (tested == Tested::extents_too) {
      const auto limit = hn::Mul(hn::Set(Floats(), range_in_units_), reaches(self_marks, other_marks));
      counts = hn::And(counts, under(hn::Mul(limit, limit)));
    }
    kept &= signs_of(counts);

    const auto turned = hn::And(deciding, turning_sign_);
    const auto unit = hn::Or(resolution_, hn::BitCast(Floats(), turned));
    // The product is exact, and adding zero turns -0 into 0.
    const auto scaled = [&](hn::Vec<Floats> v) HWY_ATTR { return hn::MulAdd(v, unit, hn::Zero(Floats())); };
    store_floats(scaled(x), scaled(y), scaled(z), kept);
    store_slots(self, other, turned, kept);
    return true;
  }

 private:
  /// Negative where both ends have the marks that are required.
  HWY_INLINE hn::Vec<Words> have_required(hn::Vec<Words> self, hn::Vec<Words> other) const {
    static_assert(mark::anchored == uint32_t{1} << 30);
    const auto both = hn::And(hn::Or(self, self_needs_not_), hn::Or(other, other_needs_not_));
    return hn::Add(both, both);
  }

  HWY_INLINE static void choose_nearest(hn::Vec<Words>& units, int32_t period) {
    if (period == 0) return;
    const auto direct = hn::BitCast(Ints(), units);
    const auto lowered = hn::IfThenElse(hn::Gt(direct, hn::Set(Ints(), period / 2)),
                                        hn::Sub(direct, hn::Set(Ints(), period)), direct);
    units = hn::BitCast(Words(), hn::IfThenElse(hn::Lt(direct, hn::Set(Ints(), -period / 2)),
                                                hn::Add(direct, hn::Set(Ints(), period)), lowered));
  }

  /// How far apart each pair may be, by its extents, in ranges.
  HWY_INLINE hn::Vec<Floats> reaches(hn::Vec<Words> self, hn::Vec<Words> other) const {
    const auto extents = [](hn::Vec<Words> marks, float tick) HWY_ATTR {
      const auto ticks =
          hn::ConvertTo(Floats(), hn::BitCast(Ints(), hn::And(hn::ShiftRight<mark::extent_shift>(marks),
                                                              every_word(mark::largest_extent))));
      const auto known = hn::Mul(ticks, hn::Set(Floats(), tick));
      return hn::IfThenElse(hn::Eq(known, hn::Zero(Floats())), hn::Set(Floats(), 2), known);
    };
    return hn::Add(hn::Add(extents(self, self_tick_), extents(other, other_tick_)), hn::Set(Floats(), gap_));
  }

  /// Returns -1 for each offset that it has turned round, and 0 for the others.
  HWY_INLINE static hn::Vec<HalfInts> orient(Coordinates& offset) {
    const auto zero = every_double(0);
    const auto flat = hn::IfThenElse(hn::Eq(offset.y, zero), offset.x, offset.y);
    const auto sign =
        hn::CopySignToAbs(every_double(1), hn::IfThenElse(hn::Eq(offset.z, zero), flat, offset.z));
    // The product is exact, and adding zero turns -0 into 0.
    offset = {hn::MulAdd(offset.x, sign, zero), hn::MulAdd(offset.y, sign, zero),
              hn::MulAdd(offset.z, sign, zero)};
    return hn::BroadcastSignBit(truncated(sign));
  }

  /// Rounds the offsets first, and so orients and stores twice as many at once. False, and nothing is stored,
  /// if one has a zero that may have to be turned round.
  HWY_INLINE bool store_as_floats(const Coordinates& low, const Coordinates& high, const uint32_t* self,
                                  const uint32_t* other, uint32_t kept) {
    const auto rounded = [](hn::Vec<Doubles> first, hn::Vec<Doubles> last) HWY_ATTR {
      const hn::Half<Floats> half;
      return hn::Combine(Floats(), hn::DemoteTo(half, last), hn::DemoteTo(half, first));
    };
    const auto x = rounded(low.x, high.x), y = rounded(low.y, high.y), z = rounded(low.z, high.z);
    auto turned = every_word(0);
    if (geometry_.oriented) {
      const auto least = hn::Min(hn::Min(hn::Abs(x), hn::Abs(y)), hn::Abs(z));
      if ((kept & equal(hn::BitCast(Words(), least), turned)) != 0) return false;
      turned = hn::BitCast(Words(), z);
    }
    const auto sign = hn::And(hn::BitCast(Floats(), turned), hn::SignBit(Floats()));
    store_floats(hn::Xor(x, sign), hn::Xor(y, sign), hn::Xor(z, sign), kept);
    store_slots(self, other, turned, kept);
    return true;
  }

  HWY_INLINE void store_floats(hn::Vec<Floats> x, hn::Vec<Floats> y, hn::Vec<Floats> z, uint32_t kept) {
    const auto store = [&](size_t axis, hn::Vec<Floats> v) HWY_ATTR {
      hn::StoreU(hn::BitCast(Floats(), compressed(hn::BitCast(Words(), v), kept)), Floats(),
                 &pairs_.float_offsets[axis][count]);
    };
    store(0, x), store(1, y), store(2, z);
  }

  HWY_INLINE void store_offsets(const Coordinates& offset, uint32_t kept, size_t at) {
    const auto x = compressed(offset.x, kept), y = compressed(offset.y, kept), z = compressed(offset.z, kept);
    if (geometry_.as_floats) {
      const hn::Half<Floats> half;
      hn::StoreU(hn::DemoteTo(half, x), half, &pairs_.float_offsets[0][at]);
      hn::StoreU(hn::DemoteTo(half, y), half, &pairs_.float_offsets[1][at]);
      hn::StoreU(hn::DemoteTo(half, z), half, &pairs_.float_offsets[2][at]);
    } else {
      hn::StoreU(x, Doubles(), &pairs_.offsets[0][at]);
      hn::StoreU(y, Doubles(), &pairs_.offsets[1][at]);
      hn::StoreU(z, Doubles(), &pairs_.offsets[2][at]);
    }
  }

  /// The two change places where `turned` is negative.
  HWY_INLINE void store_slots(const uint32_t* self, const uint32_t* other, hn::Vec<Words> turned,
                              uint32_t kept) {
    constexpr int scale_bits = std::countr_zero(ScaledColumn<Position>::scale);
    const auto selves = hn::ShiftRight<scale_bits>(load_words(self)),
               others = hn::ShiftRight<scale_bits>(load_words(other));
    store_words(compressed(if_negative(turned, others, selves), kept), &pairs_.self[count]);
    store_words(compressed(if_negative(turned, selves, others), kept), &pairs_.other[count]);
    count += std::popcount(kept);
  }

  static hn::Vec<Floats> squared(float length) { return hn::Set(Floats(), length * length); }
  float in_ranges(double length) const {
    return static_cast<float>(extent_allowance * length / geometry_.range);
  }
  float in_units(double length) const {
    return std::is_same_v<Position, Point> ? 0
                                           : static_cast<float>(length / geometry_.self.positions.resolution);
  }

  const PairGeometry geometry_;  // a copy that no store can alias
  const ScaledColumn<Position> selves_, others_;
  const Images images_;
  PairColumns& pairs_;
  const float self_tick_ = in_ranges(geometry_.self.extent_tick),
              other_tick_ = in_ranges(geometry_.other.extent_tick);
  const float gap_ = in_ranges(geometry_.gap);
  const float range_in_units_ = in_units(geometry_.range);
  const hn::Vec<Words> self_needs_not_ = every_word(~geometry_.self.required_marks),
                       other_needs_not_ = every_word(~geometry_.other.required_marks);
  const hn::Vec<Words> turning_sign_ = every_word(geometry_.oriented ? uint32_t{1} << 31 : 0);
  const hn::Vec<Floats> resolution_ =
      hn::Set(Floats(), static_cast<float>(geometry_.self.positions.resolution));
  const hn::Vec<Floats> direct_square_ = squared(in_units(0.999 * geometry_.direct));
  /// Between these two, floats cannot tell whether a pair is in range.
  const hn::Vec<Floats> inner_square_ = squared(range_in_units_ * (1 - 0x1p-20F)),
                        outer_square_ = squared(range_in_units_ * (1 + 0x1p-20F));
};

/// Takes scaled slots, in whole vectors.
template <class Position, Tested tested, bool in_floats>
HWY_NOINLINE bool measure_scaled(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other,
                                 size_t count, PairColumns& pairs) {
  PairWriter<Position, tested> writer(geometry, pairs);
  writer.count = pairs.count;
  const auto add = [&](size_t at, uint32_t filled) HWY_ATTR __attribute__((always_inline)) {
    if constexpr (!in_floats) {
      writer.add(self + at, other + at, filled);
    } else if (HWY_UNLIKELY(!writer.add_in_floats(self + at, other + at, filled))) {
      pairs.count = writer.count;
      writer.coincident |= measure_scaled<Position, tested, false>(geometry, self + at, other + at,
                                                                   HWY_MIN(count - at, lanes), pairs);
      writer.count = pairs.count;
    }
  };
  const size_t whole = count / lanes * lanes;
  for (size_t at = 0; at != whole; at += lanes) add(at, all_lanes);
  if (whole != count) add(whole, filled_by(count - whole));
  pairs.count = writer.count;
  return writer.coincident != 0;
}

template <class Position, Tested tested, bool in_floats>
bool measure_vectors(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other, size_t count,
                     PairColumns& pairs) {
  HWY_ALIGN std::array<uint32_t, PairColumns::capacity> selves, others;
  constexpr int scale_bits = std::countr_zero(ScaledColumn<Position>::scale);
  const auto scale = [&](size_t at, const uint32_t* self_slots, const uint32_t* other_slots) HWY_ATTR {
    store_words(hn::ShiftLeft<scale_bits>(load_words(self_slots)), &selves[at]);
    store_words(hn::ShiftLeft<scale_bits>(load_words(other_slots)), &others[at]);
  };
  const size_t whole = count / lanes * lanes;
  HWY_UNROLL(4)
  for (size_t at = 0; at < whole; at += lanes) scale(at, self + at, other + at);
  if (whole < count) {
    PaddedSlots last_selves, last_others;
    scale(whole, last_selves.from(self + whole, count - whole),
          last_others.from(other + whole, count - whole));
  }
  return measure_scaled<Position, tested, in_floats>(geometry, selves.data(), others.data(), count, pairs);
}

template <Tested tested>
bool measure_pairs(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other, size_t count,
                   PairColumns& pairs) {
  if (geometry.self.positions.resolution == 0)
    return measure_vectors<Point, tested, false>(geometry, self, other, count, pairs);
  // The square of a range of less than one unit may vanish as a float.
  if (geometry.as_floats && geometry.direct > 2 * geometry.range &&
      geometry.range >= geometry.self.positions.resolution)
    return measure_vectors<FixedPoint, tested, true>(geometry, self, other, count, pairs);
  return measure_vectors<FixedPoint, tested, false>(geometry, self, other, count, pairs);
}

#else

template <Tested tested>
bool measure_pairs(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other, size_t count,
                   PairColumns& pairs) {
  bool coincident = false;
  for (size_t i = 0; i < count; ++i) {
    bool kept = true;
    const auto extent = [&](const PairEnd& end, uint32_t slot) {
      const uint32_t marks = tested != Tested::nothing ? end.positions.marks(slot) : 0;
      kept &= (marks & end.required_marks) == end.required_marks;
      const double known = end.extent_tick * (marks >> mark::extent_shift & mark::largest_extent);
      return known > 0 ? known : geometry.range;
    };
    const double extents = extent(geometry.self, self[i]) + extent(geometry.other, other[i]);
    const double limit = std::min(extent_allowance * (extents + geometry.gap), geometry.range);
    const Vec3 offset =
        nearest_image(geometry.other.positions.at(other[i]) - geometry.self.positions.at(self[i]),
                      geometry.self.positions.period);
    if (!kept || !(dot(offset, offset) < limit * limit)) continue;
    const double deciding = offset.z != 0 ? offset.z : offset.y != 0 ? offset.y : offset.x;
    const bool turn = geometry.oriented && deciding < 0;
    coincident |= geometry.oriented && deciding == 0;
    const size_t at = pairs.count++;
    pairs.self[at] = turn ? other[i] : self[i];
    pairs.other[at] = turn ? self[i] : other[i];
    for (size_t axis = 0; axis < 3; ++axis) {
      pairs.offsets[axis][at] = (turn ? -1 : 1) * offset[axis] + 0.0;
      pairs.float_offsets[axis][at] = static_cast<float>(pairs.offsets[axis][at]);
    }
  }
  return coincident;
}

#endif

inline void turn_round(PairColumns& pairs, bool has_floats) {
  namespace hn = hwy::HWY_NAMESPACE;
  const size_t count = pairs.count;
  const hn::ScalableTag<uint32_t> words;
  for (size_t at = 0; at < count; at += hn::Lanes(words)) {
    const auto selves = hn::Load(words, &pairs.self[at]);
    hn::Store(hn::Load(words, &pairs.other[at]), words, &pairs.self[at]);
    hn::Store(selves, words, &pairs.other[at]);
  }
  const auto negate = [count]<class Real>(Real* column) HWY_ATTR {
    const hn::ScalableTag<Real> reals;
    for (size_t at = 0; at < count; at += hn::Lanes(reals))
      hn::Store(hn::Sub(hn::Zero(reals), hn::Load(reals, column + at)), reals, column + at);
  };
  for (size_t axis = 0; axis < 3; ++axis)
    has_floats ? negate(pairs.float_offsets[axis].data()) : negate(pairs.offsets[axis].data());
}

inline bool measure(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other, size_t count,
                    PairColumns& pairs) {
  const bool requires_marks = (geometry.self.required_marks | geometry.other.required_marks) != 0;
  auto* const measure_all = geometry.self.extent_tick != 0 ? measure_pairs<Tested::extents_too>
                            : requires_marks               ? measure_pairs<Tested::required_marks>
                                                           : measure_pairs<Tested::nothing>;
  return measure_all(geometry, self, other, count, pairs);
}

}  // namespace halo::HWY_NAMESPACE
