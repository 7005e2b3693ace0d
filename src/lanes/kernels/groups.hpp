// Loads and stores the agents that a rule steps. Only kernels.cpp includes this, once for each target.
//
// While a group is stepped, a later one is asked for, since a processor cannot guess
// where that lies. The requests are spread over the copying loops: in a burst they would wait for each other.
//
// `row_bytes` is the size of the visible fields, so that addresses are constants, or 0 for any size.
// With so many copies of `load` and `store`, g++ would stop inlining their lambdas unless they are flattened.
namespace halo::on_lanes::HWY_NAMESPACE {

HWY_INLINE void copy_line(const void* from, void* to) {
  for (size_t lane = 0; lane < width; lane += part)
    hn::StoreU(hn::LoadU(words, static_cast<const uint32_t*>(from) + lane), words,
               static_cast<uint32_t*>(to) + lane);
}

/// Calls visit(i) for each i from -count to -1. It jumps into straight code, since a loop would double the
/// instructions.
HWY_INLINE void for_last(uint32_t count, const auto& visit) {
  static_assert(Run::longest == 24);
#define HALO_ONE(n) \
  case n:           \
    visit(-(n));    \
    [[fallthrough]];
#define HALO_FOUR(n) HALO_ONE(n) HALO_ONE((n)-1) HALO_ONE((n)-2) HALO_ONE((n)-3)
  switch (count) {
    HALO_FOUR(24) HALO_FOUR(20) HALO_FOUR(16) HALO_FOUR(12) HALO_FOUR(8) HALO_FOUR(4) default : break;
  }
#undef HALO_FOUR
#undef HALO_ONE
}

/// Asks for the ends of links that lead out of both batches.
HWY_INLINE void prefetch_linked(const BatchTransfer& batch, const Cell* link_words) {
  constexpr size_t most_links = 64 / width;
  const Words now = hn::Set(words, batch.now.first), next = hn::Set(words, batch.next.first);
  uint64_t far = 0;
  for (size_t link = std::min(batch.link_words, most_links); link-- != 0;) {
    for (size_t lane = width; lane != 0;) {
      const Words word = get(link_words[link], lane -= part);
      const Words ahead = hn::Min(word - now, word - next);  // its sign is set for a slot before both
      const Words beyond = (hn::Set(words, detail::batch_agents - 1) - ahead) | ahead;
      far = far << part | signs_of(hn::AndNot(word | (word + word), beyond));
    }
  }
  const detail::Crowd crowd = *batch.linked;
  const size_t position_bytes = batch.position_bytes, visible_bytes = batch.visible_bytes;
  for (; far != 0; far &= far - 1) {
    const size_t slot = reinterpret_cast<const uint32_t*>(link_words)[std::countr_zero(far)];
    detail::prefetch(crowd.positions, slot * position_bytes);
    detail::prefetch(crowd.visible + visible_bytes / 3, slot * visible_bytes);
    detail::prefetch(crowd.visible + visible_bytes, slot * visible_bytes - 1);
  }
}

HWY_INLINE Bits load_links(const BatchTransfer& batch, size_t first, Cell* cells) {
  if (batch.moves->in.links.empty()) return 0;
  const size_t group = first * batch.link_words;
  const Cell* const now = reinterpret_cast<const Cell*>(batch.now.written.links + group);
  const Cell* const next = reinterpret_cast<const Cell*>(batch.next.written.links + group);
  const size_t ahead = 3 * batch.link_words * sizeof(Cell);
  std::array<hn::Mask<decltype(words)>, width / part> is_unknown{};
  for (const Run& link : batch.moves->in.links) {
    for (size_t lane = 0; lane < width; lane += part) {
      const Words word = get(now[link.word], lane);
      is_unknown[lane / part] = hn::Or(is_unknown[lane / part], word == hn::Set(words, detail::unknown_link));
      put(word, cells[link.cell], lane);
    }
    detail::prefetch(next + link.word, ahead);
  }
  if (batch.linked != nullptr && first < batch.next.count) prefetch_linked(batch, next);
  Bits unknown = 0;
  for (size_t lane = 0; lane < width; lane += part)
    unknown |= bits_of(words, is_unknown[lane / part]) << lane;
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

/// What few rules need.
HWY_NOINLINE inline void load_ids_and_cold(const BatchTransfer& batch, size_t first, Cell* cells) {
  for (const Quad& quad : batch.moves->in.ids)
    load_quad_cells(quad, {reinterpret_cast<const std::byte*>(batch.now.read.ids + first), sizeof(Id)},
                    cells);
  for (const Quad& quad : batch.moves->in.cold)
    load_quad_cells(quad, {batch.now.written.cold + first * batch.cold_bytes, batch.cold_bytes}, cells);
}

template <size_t row_bytes>
HWY_FLATTEN Bits load(const BatchTransfer& batch, size_t first, Frame& frame) {
  load_states(batch, first, frame);
  if (frame.live == 0) return 0;
  const Moves& moves = batch.moves->in;
  const SlotRange& now = batch.now;
  Cell* const cells = frame.cells();

  const Cell* const hot = reinterpret_cast<const Cell*>(now.written.hot + first * batch.hot_words);
  const Cell* const next_hot = batch.asks_for_hot ? batch.hot_ahead(first) : hot;
  for (const Run& run : moves.hot) {
    const Cell *const from = opaque(hot + run.word + run.count), *const ahead =
                                                                     opaque(next_hot + run.word + run.count);
    Cell* const to = opaque(cells + run.cell + run.count);
    for_last(run.count, [&](ptrdiff_t i) HWY_ATTR {
      detail::prefetch(ahead + i, 0);
      copy_line(from + i, to + i);
    });
  }
  const size_t position_bytes = batch.position_bytes, line = sizeof(Cell);
  for (size_t at = 0; at < width * position_bytes; at += 4 * line)
    detail::prefetch(batch.next.read.positions, first * position_bytes + at, 4 * line);
  load_targets(static_cast<const std::byte*>(now.read.positions) + first * position_bytes,
               batch.space.resolution, cells);
  for (size_t cell = 0; batch.needs_positions && cell < own::target - own::position; ++cell)
    copy_line(cells + own::target + cell, cells + own::position + cell);
  if (!moves.ids.empty() || !moves.cold.empty()) load_ids_and_cold(batch, first, cells);
  const size_t bytes = row_bytes != 0 ? row_bytes : batch.visible_bytes;
  const RowsInOrder rows{now.read.visible + first * bytes, bytes};
  for (const Quad& quad : moves.visible) load_quad_cells(quad, rows, cells);
  if constexpr (row_bytes < 16) {
    for (const LoneWord& word : moves.lone) load_lone_word(word, rows.from(word.offset), cells);
  }
  for (const Packed& packed : moves.packed) unpack(packed, cells);
  return load_links(batch, first, cells) & frame.live;
}

/// Returns all ones if it has written `to`, and 0 if that already held the words. `from` is then copied onto
/// itself, since a branch could not be predicted.
HWY_INLINE uintptr_t store_if_changed(Cell* from, Cell* to) {
  Words changes = get(*from, 0) ^ get(*to, 0);
  if constexpr (part < width) changes |= get(*from, part) ^ get(*to, part);
  const uintptr_t differs = -uintptr_t{!hn::AllTrue(words, changes == hn::Zero(words))};
  const auto source = reinterpret_cast<uintptr_t>(from), target = reinterpret_cast<uintptr_t>(to);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  copy_line(from, reinterpret_cast<Cell*>(source ^ ((source ^ target) & differs)));
  return differs;
}

/// The lanes in `spared` keep the words that they have. True if a line was left unwritten.
HWY_INLINE bool store_hot(const Run& run, Cell* cells, Bits spared, bool compares, Cell* hot) {
  Cell* const from = opaque(cells + run.cell + run.count);
  Cell* const to = opaque(hot + run.word + run.count);
  uintptr_t all_differ = UINTPTR_MAX;
  if (spared != 0) {
    for (ptrdiff_t i = -ptrdiff_t{run.count}; i != 0; ++i) {
      for (size_t lane = 0; lane < width; lane += part)
        put(chosen_by(spared, lane, get(to[i], lane), get(from[i], lane)), to[i], lane);
    }
  } else if (compares) {
    for_last(run.count, [&](ptrdiff_t i) HWY_ATTR { all_differ &= store_if_changed(from + i, to + i); });
  } else {
    for_last(run.count, [&](ptrdiff_t i) HWY_ATTR { copy_line(from + i, to + i); });
  }
  return all_differ == 0;
}

/// Lanes that are not kept may get any values: their slots are vacant, or are written again.
template <size_t row_bytes>
HWY_INLINE void store_visible(const BatchTransfer& batch, size_t first, Cell* cells) {
  const size_t bytes = row_bytes != 0 ? row_bytes : batch.visible_bytes, start = first * bytes;
  const std::byte* const before = opaque(batch.now.read.visible + start);
  std::byte* const rows = opaque(batch.now.written.visible + start);
  if (bytes % 4 == 0) {
    const std::byte* const next_before = opaque(batch.next.read.visible + start);
    const std::byte* const next_rows =
        opaque(batch.soon(first).visible + (first + batch.lead) % detail::batch_agents * bytes);
    for (size_t at = 0; at != width * bytes; at += sizeof(Cell)) {
      detail::prefetch(next_before, at);
      detail::prefetch(next_rows, at);
      copy_line(before + at, rows + at);
    }
  } else {
    std::memcpy(rows, before, width * bytes);
  }
  for (const Quad& quad : batch.moves->out.visible) store_quad_cells(quad, cells, rows, bytes);
  if constexpr (row_bytes < 16) {
    for (const LoneWord& word : batch.moves->out.lone) store_lone_word(word, cells, rows, bytes);
  }
}

template <size_t row_bytes>
HWY_FLATTEN bool store(const BatchTransfer& batch, size_t first, Bits present, Bits kept, Cell* cells) {
  const Moves& moves = batch.moves->out;
  for (const Packed& packed : moves.packed) pack(packed, cells);
  store_visible<row_bytes>(batch, first, cells);
  Cell* const hot = reinterpret_cast<Cell*>(batch.now.written.hot + first * batch.hot_words);
  bool has_skipped = false;
  for (const Run& run : moves.hot)
    has_skipped |= store_hot(run, cells, present & ~kept, batch.skips_unchanged_lines, hot);
  for (const Quad& quad : moves.cold)
    store_quad_with_care(quad, cells, batch.now.written.cold + first * batch.cold_bytes, batch.cold_bytes,
                         kept);

  for (size_t at = 0; at < width * batch.position_bytes; at += 4 * sizeof(Cell))
    detail::prefetch(batch.next_positions, first * batch.position_bytes + at, 4 * sizeof(Cell));
  detail::Outcomes& outcomes = *batch.outcomes;
  const Cell* target = cells + own::target;
  for (double* const axis : {&outcomes.x[first], &outcomes.y[first], &outcomes.z[first]}) {
    copy_line(target++, axis);
    copy_line(target++, axis + width / 2);
  }
  std::memset(&outcomes.dead[first], 0, width);
  for (Bits dead = cells[own::dead].words[0]; dead != 0; dead &= dead - 1)
    outcomes.dead[first + std::countr_zero(dead)] = 1;
  return has_skipped;
}

/// For rows of 0, 4, 8 ... bytes.
template <size_t... row_words>
constexpr auto movers_for(std::index_sequence<row_words...>) {
  return std::array{Movers{load<4 * row_words>, store<4 * row_words>}...};
}

}  // namespace halo::on_lanes::HWY_NAMESPACE
