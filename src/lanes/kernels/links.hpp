// Follows the links of a group. Only kernels.cpp includes this, once for each target.
namespace halo::on_lanes::HWY_NAMESPACE {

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

HWY_INLINE double* offsets_along(Cell* cells, size_t axis, size_t lane) {
  return doubles_in(cells + linked::offset + 2 * axis) + lane;
}

// These fill the offsets, and take the lanes whose links are broken out of linked::is_there. `eighths`
// has twice each slot.

HWY_INLINE Vec3 measure_link(const LinkTarget& target, size_t slot, size_t lane, const Cell* own_cells,
                             Cell* cells) {
  const detail::Space& space = target.space;
  const auto from = [&](size_t axis) {
    return space.resolution != 0
               ? space.resolution * own_cells[own::units + axis].words[lane]
               : reinterpret_cast<const double*>(own_cells + own::position + 2 * axis)[lane];
  };
  const Vec3 offset =
      nearest_image(space.position(target.crowd, slot) - Vec3{from(0), from(1), from(2)}, space.period);
  const double squared = dot(offset, offset);
  if (space.is_vacant(target.crowd, slot) ||
      !(squared < target.radius_squared && squared <= target.longest_squared))
    cells[linked::is_there].words[0] &= ~(Bits{1} << lane);
  return offset;
}

/// For `lanes`, whose links are long, cross a wall, or lead to a vacant slot.
HWY_NOINLINE inline const Cell* follow_with_care(const LinkTarget& target, const Cell& eighths,
                                                 Cell* own_cells, Cell* cells, Bits lanes) noexcept {
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    const Vec3 offset = measure_link(target, eighths.words[lane] / 2, lane, own_cells, cells);
    for (size_t axis = 0; axis < 3; ++axis) *offsets_along(cells, axis, lane) = offset[axis];
  }
  return cells;
}

/// Few agents have some links, such as a second daughter. If only one lane has, every lane gets its values.
HWY_NOINLINE inline const Cell* follow_one(const LinkTarget& target, size_t slot, size_t lane,
                                           const Cell* own_cells, Cell* cells) noexcept {
  const std::byte* const row = target.crowd.visible + slot * target.visible_bytes;
  const auto spread = [&](size_t offset, CellAt cell) HWY_ATTR {
    const Words word = hn::Set(words, halo::load<uint32_t>(row + offset));
    for (size_t at = 0; at < width; at += part) put(word, cell.in(cells), at);
  };
  for (const Quad& quad : target.moves->visible) {
    for (size_t word = 0; word < 4; ++word) spread(quad.offset + 4 * word, quad.cells[word]);
  }
  for (const LoneWord& word : target.moves->lone) spread(word.offset, word.cell);
  for (const Packed& packed : target.moves->packed) unpack(packed, cells);
  const Vec3 offset = measure_link(target, slot, lane, own_cells, cells);
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t at = 0; at < width; at += long_part)
      hn::Store(hn::Set(doubles, offset[axis]), doubles, offsets_along(cells, axis, at));
  }
  return cells;
}

HWY_NOINLINE inline const Cell* follow_to_points(const LinkTarget& target, const Cell& eighths,
                                                 Cell* own_cells, Cell* cells) noexcept {
  std::array<Cell, 2> offsets;
  for (size_t lane = 0; lane < width; lane += part)
    RowsByOffset::note(get(eighths, lane), sizeof(detail::Point) / 2, offsets.data(), lane);
  const RowsByOffset rows(target.crowd.positions, offsets.data());
  const Doubles near = hn::Set(doubles, target.plainly_near);
  Bits doubtful = 0;
  HWY_UNROLL(4)
  for (size_t lane = 0; lane < width; lane += long_part) {
    const auto point = load_wide_rows(rows, lane);
    const auto square = [&](size_t axis) HWY_ATTR {
      const Doubles offset = hn::BitCast(doubles, point[axis]) -
                             hn::Load(doubles, doubles_in(own_cells + own::position + 2 * axis) + lane);
      hn::Store(offset, doubles, offsets_along(cells, axis, lane));
      return offset * offset;
    };
    const auto is_vacant =
        hn::RebindMask(doubles, hn::TestBit(point[3], hn::Set(longs, detail::vacant_mark)));
    doubtful |= bits_of(doubles, hn::Or(is_vacant, square(0) + square(1) + square(2) >= near)) << lane;
  }
  doubtful &= cells[linked::is_there].words[0];
  return doubtful == 0 ? cells : follow_with_care(target, eighths, own_cells, cells, doubtful);
}

HWY_INLINE const Cell* follow_to_fixed_points(const LinkTarget& target, const Cell& eighths, Cell* own_cells,
                                              Cell* cells) {
  static_assert(detail::vacant_mark == uint32_t{1} << 31);
  constexpr hn::ScalableTag<float> floats;
  const RowsByEighth rows{target.crowd.positions, opaque(eighths.words.data())};
  const Doubles unit = hn::Set(doubles, target.space.resolution);
  const auto near = hn::Set(floats, static_cast<float>(target.plainly_near));
  Bits doubtful = 0;
  HWY_UNROLL(2)
  for (size_t lane = 0; lane < width; lane += part) {
    const FourVectors point = load_quads(rows, lane);
    const auto square = [&](size_t axis, Words end) HWY_ATTR {
      const auto units = hn::BitCast(ints, end - get(own_cells[own::units + axis], lane));
      double* const offsets = offsets_along(cells, axis, lane);
      hn::Store(unit * hn::PromoteTo(doubles, hn::LowerHalf(units)), doubles, offsets);
      hn::Store(unit * hn::PromoteTo(doubles, hn::UpperHalf(hn::Half<decltype(ints)>(), units)), doubles,
                offsets + long_part);
      const auto roughly = hn::ConvertTo(floats, units);
      return roughly * roughly;
    };
    const auto squared = square(0, point.a) + square(1, point.b) + square(2, point.c);
    doubtful |= signs_of(point.d | hn::BitCast(words, hn::VecFromMask(floats, squared >= near))) << lane;
  }
  doubtful &= cells[linked::is_there].words[0];
  return doubtful == 0 ? cells : follow_with_care(target, eighths, own_cells, cells, doubtful);
}

inline const Cell* follow(const LinkTarget& target, const Cell& link_words, Frame& frame,
                          Cell* cells) noexcept {
  GroupSlots slots;
  const Words first_word = hn::Set(words, target.first_word);
  Bits lanes = 0;
  for (size_t i = 0; i < slots.size(); ++i) {
    slots[i] = get(link_words, i * part) - first_word;
    lanes |= bits_of(words, hn::Min(slots[i], hn::Set(words, target.last_slot)) == slots[i]) << i * part;
  }
  cells[linked::is_there].words[0] = lanes &= frame.active & frame.live;
  if (lanes == 0) return cells;

  const size_t first = std::countr_zero(lanes);
  if ((lanes & (lanes - 1)) == 0 && target.suits_one_lane)
    return follow_one(target, link_words.words[first] - target.first_word, first, frame.cells(), cells);

  // The other lanes read a slot that is known to be there.
  const Words stand_in = hn::Set(words, link_words.words[first]) - first_word;
  Cell* const scratch = cells - LinkTarget::scratch_cells;
  Cell& eighths = scratch[2];
  for (size_t i = 0; i < slots.size(); ++i) {
    slots[i] = chosen_by(lanes, i * part, slots[i], stand_in);
    put(slots[i] + slots[i], eighths, i * part);
  }
  gather_group(*target.moves, target.crowd, target.visible_bytes, slots, scratch, cells);
  if (std::bit_cast<uint64_t>(target.space.resolution) == 0)
    return follow_to_points(target, eighths, frame.cells(), cells);
  return follow_to_fixed_points(target, eighths, frame.cells(), cells);
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
