// Kernels::locate and Kernels::sum_before, which sort agents into cells. See vectors.hpp.
//
// No result depends on how a position is rounded here.
namespace halo::HWY_NAMESPACE {

constexpr double to_whole = 0x1.8p52;  ///< adding and subtracting it rounds to a whole number

#if HALO_VECTORS

HWY_INLINE hn::Vec<HalfInts> ticks(const Lattice::Axis& axis, hn::Vec<Doubles> at) {
  const auto from_centre = hn::Sub(at, every_double(axis.centre));
  const auto periods = hn::Round(hn::Mul(from_centre, every_double(axis.per_period)));
  const auto nearest = hn::NegMulAdd(periods, every_double(axis.period), from_centre);
  return truncated(hn::MulAdd(nearest, every_double(axis.scale), every_double(axis.shift)));
}

inline size_t locate_vectors(const Lattice lattice, std::span<const Point> points, uint32_t mark,
                             uint32_t* cells, uint32_t* codes) {
  size_t done = 0;
  for (; done + lanes <= points.size(); done += lanes) {
    const Coordinates low = transposed([&](size_t i) HWY_ATTR { return load_point(points[done + i]); });
    const Coordinates high =
        transposed([&](size_t i) HWY_ATTR { return load_point(points[done + double_lanes + i]); });
    const auto both = [](const Lattice::Axis& axis, auto first, auto last) HWY_ATTR {
      return hn::BitCast(Words(), hn::Combine(Ints(), ticks(axis, last), ticks(axis, first)));
    };
    const auto x = both(lattice.axes[0], low.x, high.x);
    const auto y = both(lattice.axes[1], low.y, high.y);
    const auto z = both(lattice.axes[2], low.z, high.z);
    const auto row = hn::Add(hn::Mul(hn::ShiftRight<code::width_bits>(y), every_word(lattice.row_cells)),
                             hn::Mul(hn::ShiftRight<code::width_bits>(z), every_word(lattice.slab_cells)));
    hn::StoreU(hn::Add(row, hn::ShiftRight<code::length_bits>(x)), Words(), cells + done);
    auto code = hn::OrAnd(every_word(mark), x, every_word(255));
    code = hn::OrAnd(code, hn::ShiftLeft<8>(y), every_word(255 << 8));
    hn::StoreU(hn::OrAnd(code, hn::ShiftLeft<16>(z), every_word(255 << 16)), Words(), codes + done);
  }
  return done;
}

#endif

inline uint32_t ticks(const Lattice::Axis& axis, double at) {
  const double from_centre = at - axis.centre;
  const double periods = (from_centre * axis.per_period + to_whole) - to_whole;
  return static_cast<int32_t>((from_centre - periods * axis.period) * axis.scale + axis.shift);
}

inline void locate(const Lattice& lattice, std::span<const Point> points, uint32_t mark, uint32_t* cells,
                   uint32_t* codes) {
  size_t i = 0;
#if HALO_VECTORS
  if (points.size() >= lanes) i = locate_vectors(lattice, points, mark, cells, codes);
#endif
  for (; i < points.size(); ++i) {
    const uint32_t x = ticks(lattice.axes[0], points[i].x);
    const uint32_t y = ticks(lattice.axes[1], points[i].y);
    const uint32_t z = ticks(lattice.axes[2], points[i].z);
    cells[i] = (x >> code::length_bits) + (y >> code::width_bits) * lattice.row_cells +
               (z >> code::width_bits) * lattice.slab_cells;
    codes[i] = (x & 255) | (y & 255) << 8 | (z & 255) << 16 | mark;
  }
}

inline void sum_before(std::span<uint32_t> counts) {
  size_t i = 0;
  uint32_t total = 0;
#if HALO_VECTORS
  const hn::FixedTag<uint32_t, 8> eight;
  auto totals = hn::Zero(eight);
  for (; i + 8 <= counts.size(); i += 8) {
    const auto own = hn::LoadU(eight, &counts[i]);
    auto sums = hn::Add(own, hn::ShiftLeftLanes<1>(eight, own));  // within each half
    sums = hn::Add(sums, hn::ShiftLeftLanes<2>(eight, sums));
    const auto halves = hn::Broadcast<3>(sums);
    sums = hn::Add(sums, hn::ConcatLowerLower(eight, halves, hn::Zero(eight)));
    hn::StoreU(hn::Add(totals, hn::Sub(sums, own)), eight, &counts[i]);
    totals = hn::Add(totals, hn::Add(halves, hn::SwapAdjacentBlocks(halves)));
  }
  total = hn::GetLane(totals);
#endif
  for (; i < counts.size(); ++i) total += std::exchange(counts[i], total);
}

}  // namespace halo::HWY_NAMESPACE
