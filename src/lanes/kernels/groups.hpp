// Loads and stores the agents that a rule steps. Only kernels.cpp includes this, once for each target.
//
// While a group is stepped, the same group of the next batch is asked for, since a processor cannot guess
// where that lies. The requests are spread over the copying loops: in a burst they would wait for each other.
namespace halo::on_lanes::HWY_NAMESPACE {

HWY_INLINE void copy_line(const void* from, void* to) {
  for (size_t lane = 0; lane < width; lane += part)
    hn::StoreU(hn::LoadU(words, static_cast<const uint32_t*>(from) + lane), words,
               static_cast<uint32_t*>(to) + lane);
}

HWY_INLINE size_t bytes_between(const void* from, const void* to) {
  return reinterpret_cast<uintptr_t>(to) - reinterpret_cast<uintptr_t>(from);
}

HWY_INLINE void prefetch_linked(const BatchTransfer& batch, const Cell& link_words) {
  Bits far = 0;
  for (size_t lane = 0; lane < width; lane += part) {
    const Words word = get(link_words, lane);
    const Words distance =
        hn::Min(word - hn::Set(words, batch.now.first), word - hn::Set(words, batch.next.first));
    far |= signs_of(hn::AndNot(word | (word + word), hn::Set(words, detail::batch_agents - 1) - distance))
           << lane;
  }
  const detail::Crowd crowd = *batch.linked;
  const size_t position_bytes = batch.space.position_bytes(), visible_bytes = batch.visible_bytes;
  for (; far != 0; far &= far - 1) {
    const size_t slot = link_words.words[std::countr_zero(far)];
    detail::prefetch(crowd.positions, slot * position_bytes);
    detail::prefetch(crowd.visible, slot * visible_bytes + visible_bytes / 3);
    detail::prefetch(crowd.visible, (slot + 1) * visible_bytes - 1);
  }
}

HWY_INLINE Bits load_links(const BatchTransfer& batch, size_t first, Cell* cells) {
  const size_t group = first / width * batch.link_words;
  const Cell* const now = reinterpret_cast<const Cell*>(batch.now.written.links) + group;
  const Cell* const next = reinterpret_cast<const Cell*>(batch.next.written.links) + group;
  Bits unknown = 0;
  for (const Run& link : batch.moves->in.links) {
    const Cell& link_words = now[link.word];
    for (size_t lane = 0; lane < width; lane += part)
      unknown |= bits_of(words, get(link_words, lane) == hn::Set(words, detail::unknown_link)) << lane;
    copy_line(&link_words, cells + link.cell);
    detail::prefetch(next + link.word, 3 * batch.link_words * sizeof(Cell));
    if (batch.linked != nullptr && first < batch.next.count) prefetch_linked(batch, next[link.word]);
  }
  return unknown;
}

HWY_INLINE void load_states(const BatchTransfer& batch, size_t first, Frame& frame) {
  constexpr hn::FixedTag<uint8_t, width> bytes;
  const auto states = hn::LoadU(bytes, reinterpret_cast<const uint8_t*>(batch.states + first));
  const auto lanes_with = [&](detail::SlotState state) HWY_ATTR {
    return bits_of(bytes, states == hn::Set(bytes, static_cast<uint8_t>(state)));
  };
  frame.live = ~lanes_with(detail::SlotState::skipped) &
               all_lanes >> (width - std::min(width, batch.now.count - first));
  frame.cells()[own::has_messages].words[0] = lanes_with(detail::SlotState::has_messages);
  frame.cells()[own::dead].words[0] = 0;
}

inline Bits load(const BatchTransfer& batch, size_t first, Frame& frame) {
  load_states(batch, first, frame);
  if (frame.live == 0) return 0;
  const Moves& moves = batch.moves->in;
  const SlotRange& now = batch.now;
  Cell* const cells = frame.cells();

  const Cell* const hot = reinterpret_cast<const Cell*>(now.written.hot + first * batch.hot_words);
  const size_t to_next = bytes_between(now.written.hot, batch.next.written.hot);
  for (const Run run : moves.hot) {
    const Cell* const from = hot + run.word;
    Cell* const to = cells + run.cell;
    HWY_UNROLL(4)
    for (size_t i = 0; i != run.count; ++i) {
      detail::prefetch(from + i, to_next);
      copy_line(from + i, to + i);
    }
  }
  const size_t position_bytes = batch.space.position_bytes();
  detail::prefetch(batch.next.read.positions, first * position_bytes, width * position_bytes);
  load_positions(static_cast<const std::byte*>(now.read.positions) + first * position_bytes, batch.space,
                 cells);
  for (const Quad& quad : moves.ids)
    load_quad_cells(quad, RowsInOrder{reinterpret_cast<const std::byte*>(now.read.ids + first), sizeof(Id)},
                    cells);
  for (const Quad& quad : moves.visible)
    load_quad_cells(quad, RowsInOrder{now.read.visible + first * batch.visible_bytes, batch.visible_bytes},
                    cells);
  for (const Quad& quad : moves.cold)
    load_quad_cells(quad, RowsInOrder{now.written.cold + first * batch.cold_bytes, batch.cold_bytes}, cells);
  for (const Packed& packed : moves.packed) unpack(packed, cells);
  return load_links(batch, first, cells) & frame.live;
}

HWY_INLINE void store_hot(const Run run, const Cell* cells, Bits kept, Cell* hot) {
  const Cell* const from = cells + run.cell;
  Cell* const to = hot + run.word;
  if (kept == all_lanes) {
    for (size_t i = 0; i != run.count; ++i) copy_line(from + i, to + i);
    return;
  }
  for (size_t lane = 0; lane < width; lane += part) {
    const auto is_kept = mask_of(kept >> lane);
    for (size_t i = 0; i != run.count; ++i)
      put(hn::IfThenElse(is_kept, get(from[i], lane), get(to[i], lane)), to[i], lane);
  }
}

/// Lanes that are present but not kept may get any values, since they are written again.
HWY_INLINE void store_visible(const BatchTransfer& batch, size_t first, Bits present, Bits kept,
                              const Cell* cells) {
  const size_t bytes = batch.visible_bytes, start = first * bytes;
  const std::byte* const before = batch.now.read.visible + start;
  std::byte* const rows = batch.now.written.visible + start;
  if (present == all_lanes && bytes % 4 == 0) {
    const std::byte *const next_before = batch.next.read.visible + start, *const next_rows =
                                                                              batch.next.written.visible +
                                                                              start;
    for (size_t at = 0; at != width * bytes; at += sizeof(Cell)) {
      detail::prefetch(next_before, at);
      detail::prefetch(next_rows, at);
      copy_line(before + at, rows + at);
    }
  } else {
    for (Bits left = bytes == 0 ? 0 : present; left != 0;) {
      const size_t lane = std::countr_zero(left), count = std::countr_one(left >> lane);
      std::memcpy(rows + lane * bytes, before + lane * bytes, count * bytes);
      left &= all_lanes << (lane + count);
    }
  }
  for (const Quad& quad : batch.moves->out.visible) {
    present == all_lanes&& quad.offset + 16 <= bytes ? store_quad_cells(quad, cells, rows, bytes)
                                                     : store_quad_with_care(quad, cells, rows, bytes, kept);
  }
}

inline void store(const BatchTransfer& batch, size_t first, Bits present, Bits kept, Cell* cells) {
  const Moves& moves = batch.moves->out;
  for (const Packed& packed : moves.packed) pack(packed, cells);
  store_visible(batch, first, present, kept, cells);
  for (const Run run : moves.hot)
    store_hot(run, cells, kept, reinterpret_cast<Cell*>(batch.now.written.hot + first * batch.hot_words));
  for (const Quad& quad : moves.cold)
    store_quad_with_care(quad, cells, batch.now.written.cold + first * batch.cold_bytes, batch.cold_bytes,
                         kept);

  detail::Outcomes& outcomes = *batch.outcomes;
  const Cell* target = cells + own::target;
  for (double* const axis : {&outcomes.x[first], &outcomes.y[first], &outcomes.z[first]}) {
    copy_line(target++, axis);
    copy_line(target++, axis + width / 2);
  }
  constexpr hn::FixedTag<uint8_t, width> bytes;
  const uint64_t dead = cells[own::dead].words[0];
  hn::Store(
      hn::IfThenElseZero(hn::LoadMaskBits(bytes, reinterpret_cast<const uint8_t*>(&dead)), hn::Set(bytes, 1)),
      bytes, &outcomes.dead[first]);
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
