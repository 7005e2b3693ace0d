// SearchKernels::locate and SearchKernels::sum_before, which sort agents into cells. See vectors.hpp.
//
// No result depends on how a position is rounded here.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

HWY_INLINE hn::Vec<HalfInts> ticks(const Lattice::Axis& axis, hn::Vec<Doubles> at) {
  const auto from_centre = hn::Sub(at, every_double(axis.centre));
  const auto periods = hn::Round(hn::Mul(from_centre, every_double(axis.per_period)));
  const auto nearest = hn::NegMulAdd(periods, every_double(axis.period), from_centre);
  const auto waves = hn::MulAdd(nearest, every_double(axis.per_wave), every_double(axis.phase));
  return truncated(hn::MulAdd(hn::Abs(hn::Sub(waves, hn::Round(waves))), every_double(axis.ticks_per_wave),
                              every_double(code::ticks_per_width)));
}

inline void locate(const Lattice& given, const Positions& positions, std::span<const uint32_t> slots,
                   uint32_t tag, uint32_t* cells, uint32_t* codes) {
  positions.visit([&](const auto* points) HWY_ATTR {
    const Lattice lattice = given;  // copies that the stores below cannot alias
    const double resolution = positions.resolution;
    PaddedSlots padded;
    for (size_t done = 0; done < slots.size(); done += lanes) {
      prefetch_ahead(points, slots, done);
      const auto [low, high] =
          gather(points, resolution, padded.from(slots.data() + done, slots.size() - done));
      const auto x = joined(ticks(lattice.axes[0], low.x), ticks(lattice.axes[0], high.x));
      const auto y = joined(ticks(lattice.axes[1], low.y), ticks(lattice.axes[1], high.y));
      const auto z = joined(ticks(lattice.axes[2], low.z), ticks(lattice.axes[2], high.z));
      const auto row = hn::Add(hn::Mul(hn::ShiftRight<code::width_bits>(y), every_word(lattice.row_cells)),
                               hn::Mul(hn::ShiftRight<code::width_bits>(z), every_word(lattice.slab_cells)));
      store_words(hn::Add(row, hn::ShiftRight<code::length_bits>(x)), cells + done);
      store_words(hn::Or(packed_bytes(x, y, z), every_word(tag)), codes + done);
    }
  });
}

#else

inline uint32_t ticks(const Lattice::Axis& axis, double at) {
  const auto rounded = [](double number) { return (number + 0x1.8p52) - 0x1.8p52; };
  const double from_centre = at - axis.centre;
  const double waves =
      (from_centre - rounded(from_centre * axis.per_period) * axis.period) * axis.per_wave + axis.phase;
  return static_cast<int32_t>(std::abs(waves - rounded(waves)) * axis.ticks_per_wave + code::ticks_per_width);
}

inline void locate(const Lattice& lattice, const Positions& positions, std::span<const uint32_t> slots,
                   uint32_t tag, uint32_t* cells, uint32_t* codes) {
  for (size_t i = 0; i < slots.size(); ++i) {
    const Vec3 at = positions.at(slots[i]);
    const uint32_t x = ticks(lattice.axes[0], at.x);
    const uint32_t y = ticks(lattice.axes[1], at.y);
    const uint32_t z = ticks(lattice.axes[2], at.z);
    cells[i] = (x >> code::length_bits) + (y >> code::width_bits) * lattice.row_cells +
               (z >> code::width_bits) * lattice.slab_cells;
    codes[i] = (x & 255) | (y & 255) << 8 | (z & 255) << 16 | tag;
  }
}

#endif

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
