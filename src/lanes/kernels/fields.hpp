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

HWY_INLINE void gather_group(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                             const uint32_t* slots, Cell* cells) {
  for (const Quad& quad : moves.ids)
    load_quad_cells(quad, RowsBySlot{reinterpret_cast<const std::byte*>(crowd.ids), sizeof(Id), slots},
                    cells);
  for (const Quad& quad : moves.visible)
    load_quad_cells(quad, RowsBySlot{crowd.visible, visible_bytes, slots}, cells);
  for (const Packed& packed : moves.packed) unpack(packed, cells);
}

inline void gather(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                   const uint32_t* slots, size_t groups, Cell* cells, size_t stride) {
  for (size_t group = 0; group < groups; ++group)
    gather_group(moves, crowd, visible_bytes, slots + group * width, cells + group * stride);
}

/// `bytes` is a multiple of 16, as the rows of a group always are.
HWY_INLINE void copy_bytes(const void* source, size_t bytes, void* destination) {
  const auto* from = static_cast<const uint32_t*>(source);
  auto* to = static_cast<uint32_t*>(destination);
  size_t at = 0;
  for (; at + width <= bytes / 4; at += width) {
    for (size_t lane = at; lane != at + width; lane += part)
      hn::StoreU(hn::LoadU(words, from + lane), words, to + lane);
  }
  for (; at < bytes / 4; at += 4) hn::StoreU(hn::LoadU(quad_words, from + at), quad_words, to + at);
}

HWY_INLINE void load_fields(const Moves& moves, const GroupColumns& group, Cell* cells) {
  const size_t hot_ahead = groups_ahead * group.hot_words * sizeof(Cell);
  for (const Run run : moves.hot) {
    const Cell* const hot = reinterpret_cast<const Cell*>(group.written.hot) + run.word;
    for (size_t i = 0; i < run.count; ++i) {
      detail::prefetch(hot + i, hot_ahead);
      for (size_t lane = 0; lane < width; lane += part) put(get(hot[i], lane), cells[run.cell + i], lane);
    }
  }
  for (const Quad& quad : moves.ids)
    load_quad_cells(quad, RowsInOrder{reinterpret_cast<const std::byte*>(group.ids), sizeof(Id)}, cells);
  for (const Quad& quad : moves.visible)
    load_quad_cells(quad, RowsInOrder{group.visible, group.visible_bytes}, cells);
  for (const Quad& quad : moves.cold)
    load_quad_cells(quad, RowsInOrder{group.written.cold, group.cold_bytes}, cells);
  for (const Packed& packed : moves.packed) unpack(packed, cells);
}

/// The visible fields of lanes that are present but not kept may get any values, since they are written
/// again.
HWY_INLINE void store_fields(const Moves& moves, const GroupColumns& group, Bits present, Bits kept,
                             Cell* cells) {
  for (const Packed& packed : moves.packed) pack(packed, cells);
  for (const Run run : moves.hot) {
    Cell* const hot = reinterpret_cast<Cell*>(group.written.hot) + run.word;
    for (size_t i = 0; i < run.count; ++i) {
      for (size_t lane = 0; lane < width; lane += part)
        put(hn::IfThenElse(mask_of(kept >> lane), get(cells[run.cell + i], lane), get(hot[i], lane)), hot[i],
            lane);
    }
  }
  for (const Quad& quad : moves.cold) {
    kept == all_lanes ? store_quad_cells(quad, cells, group.written.cold, group.cold_bytes)
                      : store_quad_with_care(quad, cells, group.written.cold, group.cold_bytes, kept);
  }

  const size_t bytes = group.visible_bytes;
  std::byte* const rows = group.written.visible;
  if (present == all_lanes) {
    copy_bytes(group.visible, width * bytes, rows);
  } else {
    for (Bits left = bytes == 0 ? 0 : present; left != 0;) {
      const size_t first = std::countr_zero(left), count = std::countr_one(left >> first);
      std::memcpy(rows + first * bytes, group.visible + first * bytes, count * bytes);
      left &= all_lanes << (first + count);
    }
  }
  for (const Quad& quad : moves.visible) {
    present == all_lanes&& quad.offset + 16 <= bytes ? store_quad_cells(quad, cells, rows, bytes)
                                                     : store_quad_with_care(quad, cells, rows, bytes, kept);
  }
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
