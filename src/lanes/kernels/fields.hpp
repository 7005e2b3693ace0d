// Carries out the Moves of a transfer. Only kernels.cpp includes this, once for each target.
namespace halo::on_lanes::HWY_NAMESPACE {

HWY_INLINE void unpack(const Packed& packed, Cell* cells) {
  const Leaf leaf = packed.leaf;
  const Cell &low = cells[packed.low], &high = cells[packed.high];
  if (leaf.bytes == 8) {
    constexpr hn::Half<decltype(words)> half;
    for (size_t lane = 0; lane < width; lane += long_part) {
      hn::Store(hn::PromoteTo(longs, hn::Load(half, &low.words[lane])) |
                    hn::ShiftLeft<32>(hn::PromoteTo(longs, hn::Load(half, &high.words[lane]))),
                longs, reinterpret_cast<uint64_t*>(cells + leaf.cell) + lane);
    }
    return;
  }
  const int unused = leaf.is_bool ? 31 : 32 - 8 * leaf.bytes,
            above = unused - 8 * static_cast<int>(leaf.offset % 4);
  Bits bits = 0;
  for (size_t lane = 0; lane < width; lane += part) {
    const Words topmost = hn::ShiftLeftSame(get(low, lane), above);
    const auto with_sign = hn::BitCast(ints, topmost);
    if (leaf.is_bool) {
      bits |= bits_of(ints, with_sign < hn::Zero(ints)) << lane;
    } else {
      put(leaf.is_signed ? hn::BitCast(words, hn::ShiftRightSame(with_sign, unused))
                         : hn::ShiftRightSame(topmost, unused),
          cells[leaf.cell], lane);
    }
  }
  if (leaf.is_bool) cells[leaf.cell].words[0] = bits;
}

HWY_INLINE void pack(const Packed& packed, Cell* cells) {
  const Leaf leaf = packed.leaf;
  Cell& low = cells[packed.low];
  const int below = 8 * static_cast<int>(leaf.offset % 4);
  for (size_t lane = 0; lane < width; lane += part) {
    if (leaf.bytes == 8) {
      const uint32_t* const halves = reinterpret_cast<const uint32_t*>(cells + leaf.cell) + 2 * lane;
      const Words first = hn::Load(words, halves), second = hn::Load(words, halves + part);
      put(hn::ConcatEven(words, second, first), low, lane);
      put(hn::ConcatOdd(words, second, first), cells[packed.high], lane);
      continue;
    }
    const Words value =
        leaf.is_bool ? hn::IfThenElseZero(mask_of(cells[leaf.cell].words[0] >> lane), hn::Set(words, 1))
                     : get(cells[leaf.cell], lane);
    const Words own_bits = hn::Set(words, ((1U << 8 * leaf.bytes) - 1) << below);
    put((hn::ShiftLeftSame(value, below) & own_bits) | hn::AndNot(own_bits, get(low, lane)), low, lane);
  }
}

/// `slots(lane)` gives a vector of them.
HWY_INLINE void gather_group(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                             const auto& slots, Cell* cells) {
  RowOffsets rows;
  for (const Quad& quad : moves.ids) {
    for (size_t lane = 0; lane < width; lane += part) rows.set(lane, slots(lane), sizeof(Id));
    load_quad_cells(quad, RowsByOffset{reinterpret_cast<const std::byte*>(crowd.ids), &rows}, cells);
  }
  for (size_t lane = 0; lane < width; lane += part) rows.set(lane, slots(lane), visible_bytes);
  for (const Quad& quad : moves.visible) load_quad_cells(quad, RowsByOffset{crowd.visible, &rows}, cells);
  for (const Packed& packed : moves.packed) unpack(packed, cells);
}

inline void gather(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                   const uint32_t* slots, size_t groups, Cell* cells, size_t stride) {
  if (moves.ids.empty() && moves.visible.empty()) return;
  for (size_t group = 0; group < groups; ++group) {
    const auto slots_from = [&](size_t lane)
                                HWY_ATTR { return hn::LoadU(words, slots + group * width + lane); };
    gather_group(moves, crowd, visible_bytes, slots_from, cells + group * stride);
  }
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
