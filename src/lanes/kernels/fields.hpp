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

/// The rows of any slots. If `Size` is a constant 4 or 8, an address holds the product.
template <class Size>
struct RowsBySlot {
  const std::byte* column;
  const uint32_t* slots;
  Size bytes;

  HWY_INLINE const std::byte* operator[](size_t lane) const { return column + slots[lane] * size_t{bytes}; }
};

inline void gather(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                   const uint32_t* slots, size_t groups, Cell* cells, size_t stride) {
  const auto gather_quad = [&](const Quad quad, const void* column, size_t bytes) HWY_ATTR {
    for (size_t group = 0; group < groups; ++group) {
      const RowsBySlot<size_t> rows{opaque(static_cast<const std::byte*>(column) + quad.offset),
                                    slots + group * width, bytes};
      HWY_UNROLL(2)
      for (size_t lane = 0; lane < width; lane += part)
        put_quad(load_quads(rows, lane), quad, from_lane(cells + group * stride, lane));
    }
  };
  const auto gather_word = [&]<class Size>(const LoneWord word, Size bytes) HWY_ATTR {
    const std::byte* const column = opaque(crowd.visible + word.offset);
    for (size_t group = 0; group < groups; ++group)
      load_lone_word(word, RowsBySlot<Size>{column, slots + group * width, bytes}, cells + group * stride);
  };
  for (const Quad& quad : moves.ids) gather_quad(quad, crowd.ids, sizeof(Id));
  for (const Quad& quad : moves.visible) gather_quad(quad, crowd.visible, visible_bytes);
  for (const LoneWord& word : moves.lone) {
    visible_bytes == 4   ? gather_word(word, std::integral_constant<size_t, 4>())
    : visible_bytes == 8 ? gather_word(word, std::integral_constant<size_t, 8>())
                         : gather_word(word, visible_bytes);
  }
  for (const Packed& packed : moves.packed) {
    for (size_t group = 0; group < groups; ++group) unpack(packed, cells + group * stride);
  }
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
