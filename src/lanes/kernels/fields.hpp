// Packs and unpacks leaves, and gathers the fields of any slots. Only kernels.cpp includes this, once for
// each target.
namespace halo::on_lanes::HWY_NAMESPACE {

HWY_INLINE void unpack(const Packed& packed, Cell* cells) {
  const Cell& low = packed.low.in(cells);
  Cell& cell = packed.cell.in(cells);
  const Words above = hn::Set(words, packed.above);
  if (packed.form == Packed::Form::narrow) {
    const auto unused = hn::BitCast(ints, hn::Set(words, packed.unused));
    const Words in_cell = hn::Set(words, packed.in_cell);
    for (size_t lane = 0; lane < width; lane += part)
      put(hn::BitCast(words, hn::BitCast(ints, get(low, lane) << above) >> unused) & in_cell, cell, lane);
  } else if (packed.form == Packed::Form::flag) {
    Bits bits = 0;
    for (size_t lane = 0; lane < width; lane += part) bits |= signs_of(get(low, lane) << above) << lane;
    cell.words[0] = bits;
  } else {
    constexpr hn::Half<decltype(words)> half;
    const Cell& high = packed.high.in(cells);
    for (size_t lane = 0; lane < width; lane += long_part) {
      hn::Store(hn::PromoteTo(longs, hn::Load(half, &low.words[lane])) |
                    hn::ShiftLeft<32>(hn::PromoteTo(longs, hn::Load(half, &high.words[lane]))),
                longs, reinterpret_cast<uint64_t*>(&cell) + lane);
    }
  }
}

HWY_INLINE void pack(const Packed& packed, Cell* cells) {
  Cell& low = packed.low.in(cells);
  const Cell& cell = packed.cell.in(cells);
  const Words below = hn::Set(words, packed.below), in_word = hn::Set(words, packed.in_word);
  const auto insert = [&](Words value, size_t lane) HWY_ATTR {
    put((value << below & in_word) | hn::AndNot(in_word, get(low, lane)), low, lane);
  };
  if (packed.form == Packed::Form::narrow) {
    for (size_t lane = 0; lane < width; lane += part) insert(get(cell, lane), lane);
  } else if (packed.form == Packed::Form::flag) {
    for (size_t lane = 0; lane < width; lane += part)
      insert(chosen_by(cell.words[0], lane, hn::Set(words, 1), hn::Zero(words)), lane);
  } else {
    for (size_t lane = 0; lane < width; lane += part) {
      const uint32_t* const halves = reinterpret_cast<const uint32_t*>(&cell) + 2 * lane;
      const Words first = hn::Load(words, halves), second = hn::Load(words, halves + part);
      put(hn::ConcatEven(words, second, first), low, lane);
      put(hn::ConcatOdd(words, second, first), packed.high.in(cells), lane);
    }
  }
}

using GroupSlots = std::array<Words, width / part>;

HWY_INLINE void gather_quads(const std::vector<Quad>& quads, const void* column, uint32_t row_bytes,
                             const GroupSlots& slots, Cell* scratch, Cell* cells) {
  for (size_t lane = 0; lane < width; lane += part)
    RowsByOffset::note(slots[lane / part], row_bytes, scratch, lane);
  for (const Quad quad : quads) {
    const RowsByOffset rows(static_cast<const std::byte*>(column) + quad.offset, scratch);
    HWY_UNROLL(2)
    for (size_t lane = 0; lane < width; lane += part)
      put_quad(load_quads(rows, lane), quad, from_lane(cells, lane));
  }
}

/// `scratch` is two cells.
HWY_INLINE void gather_group(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                             const GroupSlots& slots, Cell* scratch, Cell* cells) {
  if (!moves.ids.empty()) gather_quads(moves.ids, crowd.ids, sizeof(Id), slots, scratch, cells);
  gather_quads(moves.visible, crowd.visible, visible_bytes, slots, scratch, cells);
  for (const LoneWord& word : moves.lone)
    load_lone_word(word, RowsByOffset(crowd.visible + word.offset, scratch), cells);
  for (const Packed& packed : moves.packed) unpack(packed, cells);
}

inline void gather(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                   const uint32_t* slots, size_t groups, Cell* cells, size_t stride) {
  if (moves.ids.empty() && moves.visible.empty() && moves.lone.empty()) return;
  std::array<Cell, 2> scratch;
  for (size_t group = 0; group < groups; ++group, slots += width, cells += stride) {
    GroupSlots loaded;
    for (size_t lane = 0; lane < width; lane += part) loaded[lane / part] = hn::LoadU(words, slots + lane);
    gather_group(moves, crowd, visible_bytes, loaded, scratch.data(), cells);
  }
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
