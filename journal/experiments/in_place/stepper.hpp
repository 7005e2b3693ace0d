// One step of one tile, with the engine's own kernels and the model's own plug-in. It needs AVX-512.
#pragma once

#include <random>

#include "agents/exact_total.hpp"
#include "grid/block_grids.hpp"
#include "pairs.hpp"
#include "region.hpp"

namespace halo::in_place {

class Stepper final : detail::Host {
 public:
  Stepper(Region& region, BlockGrids& grids, Observations& observations)
      : region_(region), model_(region.model), grids_(grids), observations_(observations) {
    for (Tile& tile : region.tiles) order_.push_back(&tile);
    if (setting("SHUFFLE", 0) != 0) std::ranges::shuffle(order_, std::mt19937());
  }

  void step(uint64_t state) {
    state_ = state, now_ = state % 2, key_ = detail::step_key(42, state + 1);
    for (size_t kind = 0; kind < kinds; ++kind) {
      crowds_[kind] = region_.stores[kind].crowd(now_);
      crowd_list_[kind] = &crowds_[kind];
    }
    for (turn_ = 0; turn_ < order_.size(); ++turn_) {
      Tile& tile = *(tile_ = order_[turn_]);
      for (Slots& range : tile.of) range.rim[!now_].clear();
      if (turn_ == 0) list_loose(tile);
      loose_slots_.swap(next_slots_), loose_own_ = next_own_;
      list_loose(next_tile());
      prefetch_rare(tile, soma);
      add_pairs();
      prefetch_rare(tile, signal);
      detail::prefetch(region_.stores[segment].record(tile.of[segment].first), 0,
                       detail::records_read_ahead_bytes);
      for (kind_ = 0; kind_ < kinds; ++kind_) step_kind();
    }
  }

  size_t ghosts = 0, pairs = 0;

 private:
  static constexpr size_t batch_agents = detail::batch_agents;

  std::span<const Point> own_points(uint32_t kind) const {
    return {region_.stores[kind].points[now_] + tile_->of[kind].first, tile_->of[kind].count};
  }
  Window window(uint32_t kind) const {
    return Window{tile_->box.centre(), 0.5 * tile_->box.size(), period_}.widened(region_.stores[kind].margin +
                                                                                 1e-5);
  }

  const Tile& next_tile() const { return *order_[(turn_ + 1) % order_.size()]; }

  /// Lists a tile's ghosts and fast segments, one tile ahead, so that they can be prefetched.
  [[gnu::noinline]] void list_loose(const Tile& tile) {
    for (const uint32_t kind : {soma, segment}) {
      for (const Tile::Side& side : tile.sides) {
        const Array<uint32_t>& rim = region_.tiles[side.tile].of[kind].rim[now_];
        detail::prefetch(rim.data(), 0, std::min<size_t>(4 * rim.size(), 512));
      }
    }
    for (const uint32_t kind : {soma, segment}) {
      Array<uint32_t>& slots = next_slots_[kind];
      slots.clear();
      slots.reserve(1 << 16);
      if (kind == segment && region_.keeps_pairs) append(slots, tile.of[kind].rim[now_], ~0U);
      next_own_[kind] = slots.size();
      for (const Tile::Side& side : tile.sides)
        append(slots, region_.tiles[side.tile].of[kind].rim[now_], side.zones);
    }
  }

  static void append(Array<uint32_t>& to, std::span<const uint32_t> rim, uint32_t zones_wanted) {
    uint32_t* out = to.end();
    for (size_t i = 0; i < rim.size(); i += 16) {
      const __mmask16 used = _bzhi_u32(0xffff, std::min<size_t>(rim.size() - i, 16));
      const __m512i entries = _mm512_maskz_loadu_epi32(used, &rim[i]);
      const __mmask16 wanted = _mm512_mask_test_epi32_mask(
          used, _mm512_rorv_epi32(_mm512_set1_epi32(zones_wanted), entries), _mm512_set1_epi32(1));
      _mm512_storeu_epi32(out, _mm512_maskz_compress_epi32(wanted, _mm512_srli_epi32(entries, 5)));
      out += std::popcount(wanted);
    }
    to.extend(out - to.end());
  }

  /// Only to sort them into cells. Pairs and rules read the agents' own slots.
  [[gnu::noinline]] void gather(uint32_t kind) {
    loose_points_[kind].resize(loose_slots_[kind].size());
    const Point* const points = region_.stores[kind].points[now_];
    Point* out = loose_points_[kind].data();
    for (const uint32_t slot : loose_slots_[kind]) *out++ = points[slot];
    ghosts += loose_slots_[kind].size();
  }

  /// This batch's share of the next tile's ghosts.
  [[gnu::noinline]] void prefetch_ghosts() const {
    const Slots& range = tile_->of[segment];
    const auto share = [&](std::span<const uint32_t> slots) {
      const size_t done = first_ - range.first, begin = done * slots.size() / range.count;
      return slots.subspan(begin, (done + count_) * slots.size() / range.count - begin);
    };
    for (const uint32_t kind : {soma, segment}) {
      for (const uint32_t slot : share(next_slots_[kind]))
        _mm_prefetch(region_.stores[kind].points[now_] + slot, _MM_HINT_T1);
    }
    const Store& store = region_.stores[segment];
    for (const uint32_t slot : share(next_tile().kept_ghosts)) {
      _mm_prefetch(store.points[now_] + slot, _MM_HINT_T1);
      _mm_prefetch(store.shown(now_, slot) + 28, _MM_HINT_T1);
      _mm_prefetch(store.ids + slot, _MM_HINT_T1);
    }
    asm volatile("");
  }

  /// Of all agents of a kind in and round the tile, or only of the fast ones.
  [[gnu::noinline]] void index(uint32_t kind, bool only_fast) {
    gather(kind);
    const std::span<const Point> own = only_fast ? std::span<const Point>() : own_points(kind);
    const auto count = static_cast<double>(own.size() + loose_slots_[kind].size());
    const Window space = window(kind);
    double& side = tile_->of[kind].side;
    if (kind == soma || only_fast) {
      side = std::max(std::cbrt(8 * space.half.x * space.half.y * space.half.z * few_a_cube_ / (count + 8)),
                      8.01);
    } else {
      side = std::max(side_factor_ * CellIndex::cell_side(space, count, 2, kernels_), 3.01 + skin);
    }
    indices_[kind].lay_out(space, side);
    indices_[kind].build(kernels_, own, tile_->of[kind].first, loose_points_[kind], loose_slots_[kind].data(),
                         loose_own_[kind]);
  }

  /// The first `own` points are of the tile's own agents.
  Seekers seekers(const Lattice& lattice, std::span<const Point> points, size_t own, const uint32_t* slots) {
    for (auto* column : {&seeker_cells_, &seeker_codes_}) column->resize(points.size() + CellView::overrun);
    uint32_t *const cells = seeker_cells_.data(), *const codes = seeker_codes_.data();
    locate(lattice, points, own, cells, codes);
    return {cells, codes, slots, points.size()};
  }

  /// Calls `take` with batches of candidates.
  void search(Kernels::Search* kernel, const CellView& view, const Seekers& seekers, const auto& take) {
    for (size_t next = 0; next < seekers.count;) {
      Candidates found{seeker_.data(), found_.data()};
      next = kernel(view, seekers, next, 960, found);
      take(found.seeker, found.found, found.count);
    }
  }

  CellView kept_view(double range) const {
    return SlotIndex::with_range(tile_->kept_cells, tile_->kept_side, range + skin);
  }
  Sieve sieve(uint32_t self_kind, uint32_t other_kind, double range, Slow slow) const {
    return {region_.stores[self_kind].points[now_], region_.stores[other_kind].points[now_], period_, range,
            slow};
  }

  [[gnu::noinline]] void keep_pairs(double range) {
    listed_.count = 0;
    const Sieve near = sieve(segment, segment, range + 2 * skin, Slow::either);
    search(kernels_.search_within, indices_[segment].view(near.range), indices_[segment].members(),
           [&](auto... found) { sift<false>(near, found..., listed_); });
    indices_[segment].keep_in(*tile_, {listed_.self, listed_.count}, {listed_.other, listed_.count});
  }

  [[gnu::noinline]] void add_pairs() {
    for (uint32_t kind : {soma, segment}) {
      sums_[kind].resize(tile_->of[kind].count + 16);
      std::memset(static_cast<void*>(sums_[kind].data()), 0, sums_[kind].size() * sizeof(detail::ExactSum));
    }
    const auto& terms = model_.world.pair_sums[0].terms;
    const auto add = [&](const detail::PairTerm& term, Slow slow) {
      return [&, slow](auto... found) { add_terms(term, slow, found...); };
    };
    const bool keeps = region_.keeps_pairs;
    if (!keeps) tile_->kept_ghosts.clear();
    index(soma, false);
    search(kernels_.search_within, indices_[soma].view(terms[0].range), indices_[soma].members(),
           add(terms[0], Slow::either));
    evaluate(terms[0], true);

    index(segment, keeps);
    const SlotIndex& fresh = indices_[segment];
    if (kept_steps != 0 && !keeps) keep_pairs(terms[2].range);
    if (kept_steps != 0)
      add_terms(terms[2], Slow::both, tile_->kept.data(), &tile_->kept[tile_->kept_pairs], tile_->kept_pairs);
    if (kept_steps == 0 || keeps)
      search(kernels_.search_within, fresh.view(terms[2].range), fresh.members(),
             add(terms[2], Slow::either));
    if (keeps) {
      search(kernels_.search_across, kept_view(terms[2].range),
             seekers(tile_->kept_lattice, loose_points_[segment], loose_own_[segment],
                     loose_slots_[segment].data()),
             add(terms[2], Slow::other));
    }
    evaluate(terms[2], true);

    const size_t own = list_somata();
    search(kernels_.search_across, fresh.view(terms[1].range),
           seekers(fresh.lattice, soma_points_, own, seeker_slots_.data()), add(terms[1], Slow::either));
    if (keeps) {
      search(kernels_.search_across, kept_view(terms[1].range),
             seekers(tile_->kept_lattice, soma_points_, own, seeker_slots_.data()),
             add(terms[1], Slow::other));
    }
    evaluate(terms[1], true);
  }

  /// The tile's cell bodies, whose number it returns, and then those that may touch its segments.
  size_t list_somata() {
    soma_points_.clear(), soma_points_.append(own_points(soma));
    const size_t own = soma_points_.size();
    seeker_slots_.resize(own);
    std::iota(seeker_slots_.begin(), seeker_slots_.end(), tile_->of[soma].first);
    const Window inside = window(segment);
    for (size_t i = 0; i < loose_slots_[soma].size(); ++i) {
      if (!inside.contains(loose_points_[soma][i].vector())) continue;
      soma_points_.push_back(loose_points_[soma][i]), seeker_slots_.push_back(loose_slots_[soma][i]);
    }
    seeker_slots_.reserve(seeker_slots_.size() + CellView::overrun);
    return own;
  }

  void add_terms(const detail::PairTerm& term, Slow slow, const uint32_t* self, const uint32_t* other,
                 size_t count) {
    const Sieve near = sieve(term.self_kind, term.other_kind, term.range, slow);
    pairs += count;
    for (size_t first = 0; first < count; first += 128) {
      const size_t some = std::min<size_t>(128, count - first);
      if (term.self_kind != term.other_kind) {
        sift<true>(near, self + first, other + first, some, near_);
      } else {
        sift<true, true>(near, self + first, other + first, some, near_, region_.stores[term.self_kind].ids);
      }
      evaluate(term, false);
    }
  }

  /// Whole vectors of the pairs that have been sifted, once there are enough; or `all` of them.
  [[gnu::noinline]] void evaluate(const detail::PairTerm& term, bool all) {
    Near& p = near_;
    if (p.count == 0 || (!all && p.count < 112)) return;
    const size_t count = all ? (p.count + 15) / 16 * 16 : p.count / 16 * 16;
    for (size_t i = p.count; i < count; ++i)
      p.self[i] = p.self[0], p.other[i] = p.other[0], p.dx[i] = p.dy[i] = p.dz[i] = 0;
    term.evaluate({count, crowds_[term.self_kind], crowds_[term.other_kind], p.self, p.other, p.dx, p.dy,
                   p.dz, 1 / model_.world.pair_sums[0].quantum, p.x, p.y, p.z},
                  Simd::avx512);
    const auto sums = [&](uint32_t kind) {
      return Sums{sums_[kind].data(), tile_->of[kind].first, tile_->of[kind].count};
    };
    accumulate(p, std::min(count, p.count), sums(term.self_kind), sums(term.other_kind));
    if (!region_.keeps_pairs && term.other_kind == segment) note_ghosts(term, std::min(count, p.count));
    p.drop(std::min(count, p.count));
  }

  /// The next steps will read much the same segments of other tiles.
  void note_ghosts(const detail::PairTerm& term, size_t count) {
    Array<uint32_t>& noted = tile_->kept_ghosts;
    const Slots& own = tile_->of[segment];
    noted.reserve(noted.size() + count + 16);
    uint32_t* out = noted.end();
    const auto is_ghost = [&](__m512i slots) {
      return _mm512_cmpge_epu32_mask(_mm512_sub_epi32(slots, _mm512_set1_epi32(own.first)),
                                     _mm512_set1_epi32(own.count));
    };
    for (size_t i = 0; i < count; i += 16) {
      const __m512i others = _mm512_load_epi32(near_.other + i);
      const __m512i selves = term.self_kind == segment ? _mm512_load_epi32(near_.self + i) : others;
      const __m512i slots = _mm512_mask_mov_epi32(selves, is_ghost(others), others);
      const __mmask16 wanted = _bzhi_u32(is_ghost(slots), std::min<size_t>(count - i, 16));
      _mm512_storeu_epi32(out, _mm512_maskz_compress_epi32(wanted, slots));
      out += std::popcount(wanted);
    }
    noted.extend(out - noted.end());
  }

  /// What the next tile's pairs will read, spread over this tile's segments.
  std::array<detail::Batch::Stream, 4> streams() const {
    const Store& store = region_.stores[segment];
    const Slots& range = tile_->of[segment];
    const Tile& next = next_tile();
    const auto spread = [&](const void* at, size_t bytes) {
      const size_t stride = std::min<size_t>(bytes / range.count + 1, 64);
      return detail::Batch::Stream{static_cast<const std::byte*>(at) + (first_ - range.first) * stride,
                                   stride};
    };
    const size_t first = ahead_ > 0 ? range.first + 256 + range.count / 12 : next.of[segment].first;
    const size_t count = ahead_ > 0 ? range.count : next.of[segment].count;
    return {spread(store.points[now_] + first, count * sizeof(Point)),
            spread(store.ids + first, count * sizeof(Id)),
            spread(store.shown(now_, first), count * store.visible_bytes),
            spread(next.kept.data(), 4 * next.kept.size())};
  }

  /// Cell bodies and signals are too few for the rule's own loop to read ahead.
  [[gnu::always_inline]] void prefetch_rare(const Tile& tile, uint32_t kind) const {
    const Store& store = region_.stores[kind];
    const size_t first = tile.of[kind].first, count = tile.of[kind].count;
    detail::prefetch(store.record(first), 0, count * store.record_bytes);
    detail::prefetch(store.ids + first, 0, count * sizeof(Id));
    for (size_t generation : {0, 1}) {
      detail::prefetch(store.points[generation] + first, 0, count * sizeof(Point));
      detail::prefetch(store.shown(generation, first), 0, count * store.visible_bytes);
    }
    if (store.follows_links) detail::prefetch(store.guesses_of(first), 0, count * 4 * store.guesses_each);
  }

  [[gnu::noinline]] void step_kind() {
    Store& store = region_.stores[kind_];
    const Slots& range = tile_->of[kind_];
    const uint32_t end = range.first + range.count;
    auto post = std::ranges::lower_bound(region_.delivered, std::pair(kind_, range.first), {},
                                         [](const Post& one) { return std::pair(one.kind, one.slot); });
    for (first_ = range.first; first_ < end; first_ += count_) {
      count_ = std::min<size_t>(batch_agents, end - first_);
      if (store.mostly_draws) kernels_.draw(store.ids + first_, count_, key_, random_.data());
      has_letters_.fill(0);
      for (; post != region_.delivered.end() && post->kind == kind_ && post->slot < first_ + count_; ++post) {
        if (has_letters_[post->slot - first_]++ == 0) posts_[post->slot - first_] = &*post;
      }
      lists_end_ = 0;
      if (kind_ == segment && ghosts_ahead_ != 0) prefetch_ghosts();
      detail::Batch batch{.host = this,
                          .kind = kind_,
                          .count = count_,
                          .step = state_,
                          .key = key_,
                          .seed = 42,
                          .ids = store.ids + first_,
                          .points = store.points[now_] + first_,
                          .random = store.mostly_draws ? random_.data() : nullptr,
                          .has_letters = has_letters_.data(),
                          .records = store.record(first_),
                          .visible = streams_stores ? shown_.data() : store.shown(!now_, first_),
                          .outcomes = &outcomes_,
                          .cursor = &cursor_,
                          .crowds = crowd_list_.data(),
                          .plainly_near = 64,
                          .own_crowd = crowds_[kind_],
                          .slot_guesses = store.guesses_of(first_),
                          .guess_mask = store.guesses_each - 1,
                          .soon = kind_ == segment ? streams() : decltype(streams())(),
                          .shown = store.shown(now_, first_),
                          .next_points = store.points[!now_] + first_};
      model_.rules->step(model_.world, batch, Simd::avx512);
      store.mostly_draws = 5 * batch.drawers > count_;
      for (size_t at = 0; streams_stores && at < count_ * store.visible_bytes; at += 64)
        _mm512_stream_si512(reinterpret_cast<__m512i*>(store.shown(!now_, first_) + at),
                            _mm512_load_si512(&shown_[at]));
      move();
    }
  }

  /// Writes the next positions and the rim. It makes the same checks as the engine.
  [[gnu::noinline]] void move() {
    const Store& store = region_.stores[kind_];
    Slots& range = tile_->of[kind_];
    const double lattice = model_.domain.resolution(), longest = model_.domain.longest_move();
    const double rounder = lattice * 0x1p52;
    const Box box = tile_->box, inner = range.inner;
    const Vec3 top = {box.high.x - lattice, box.high.y - lattice, std::min(box.high.z - lattice, 320.0)};
    const Point* const from = store.points[now_] + first_;
    Point* const to = store.points[!now_] + first_;
    std::array<uint32_t, batch_agents + 16> in_rim, odd;
    const __m256i first = _mm256_set1_epi32(first_);
    const bool keeps = kind_ == segment && !searches_all(state_ + 1),
               streams = streams_stores && kind_ == segment;
    size_t rim_count = 0, odd_count = 0;
    auto agents = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    for (size_t i = 0, count = count_; i < count;
         i += 8, agents = _mm256_add_epi32(agents, _mm256_set1_epi32(8))) {
      const __mmask8 used = _bzhi_u32(255, std::min<size_t>(count - i, 8));
      __mmask8 plain = _mm_mask_cmpeq_epi8_mask(used, _mm_loadu_si64(&outcomes_.dead[i]), __m128i{});
      __m512d zone{};
      const auto aim = [&](const double* targets, size_t axis, double weight) {
        __m512d target = _mm512_load_pd(targets + i);
        plain &= _mm512_cmp_pd_mask(target, _mm512_set1_pd(box.low[axis]), _CMP_GE_OQ) &
                 _mm512_cmp_pd_mask(target, _mm512_set1_pd(top[axis]), _CMP_LE_OQ);
        target = (target + rounder) - rounder;
        zone = target >= inner.low[axis] ? zone + weight : zone;
        zone = target >= inner.high[axis] ? zone + weight : zone;
        return target;
      };
      const Lanes4 at = load_points(from + i);
      Lanes4 next{aim(outcomes_.x.data(), 0, 1), aim(outcomes_.y.data(), 1, 3),
                  aim(outcomes_.z.data(), 2, 9)};
      const __m512d dx = next.x - at.x, dy = next.y - at.y, dz = next.z - at.z;
      const __m512d squared = dx * dx + dy * dy + dz * dz;
      plain &= _mm512_cmp_pd_mask(squared, _mm512_set1_pd(longest * longest), _CMP_LE_OQ);
      __mmask8 rim = _mm512_mask_cmp_pd_mask(plain, zone, _mm512_set1_pd(middle_zone), _CMP_NEQ_OQ);
      if (keeps) {
        const __m512d gone = at.w + 1.001 * squared * _mm512_rsqrt14_pd(squared + 1e-30);
        rim = _mm512_mask_cmp_pd_mask(plain, gone, _mm512_set1_pd(skin), _CMP_GE_OQ);
        next.w = _mm512_mask_mov_pd(gone, rim, _mm512_set1_pd(INFINITY));
      }
      store_points(next, to + i, streams, used);
      const __m256i entries =
          _mm256_slli_epi32(_mm256_add_epi32(agents, first), 5) | _mm512_cvttpd_epi32(zone);
      _mm256_storeu_epi32(&in_rim[rim_count], _mm256_maskz_compress_epi32(rim, entries));
      _mm256_storeu_epi32(&odd[odd_count], _mm256_maskz_compress_epi32(used & ~plain, agents));
      rim_count += std::popcount(rim), odd_count += std::popcount<uint8_t>(used & ~plain);
    }
    range.rim[!now_].append(std::span(in_rim).first(rim_count));
    for (const uint32_t agent : std::span(odd).first(odd_count)) move_with_care(agent);
  }

  std::optional<Vec3> place(size_t agent, Vec3 target) const {
    const Vec3 from = region_.stores[kind_].points[now_][first_ + agent].vector();
    return end_of_move(model_, {}, from, target, model_.world.longest_move);
  }

  [[gnu::noinline]] void move_with_care(size_t agent) {
    const Store& store = region_.stores[kind_];
    Slots& range = tile_->of[kind_];
    const uint32_t slot = first_ + agent;
    std::optional<Vec3> placed;
    if (outcomes_.dead[agent] == 0)
      placed = place(agent, {outcomes_.x[agent], outcomes_.y[agent], outcomes_.z[agent]});
    if (placed && tile_->box.contains(*placed)) {
      const bool fast = kind_ == segment && !searches_all(state_ + 1);
      const uint32_t zone =
          range.zone(store.points[!now_][slot] = {placed->x, placed->y, placed->z, fast ? INFINITY : 0});
      if (fast || zone != middle_zone) range.rim[!now_].push_back(32 * slot + zone);
      return;
    }
    range.gone.push_back(slot);
    Guesses guesses{};
    if (store.follows_links) std::copy_n(store.guesses_of(slot), store.guesses_each, guesses.data());
    if (placed) migrate(kind_, store.ids[slot], *placed, guesses, store.whole(!now_, slot).data());
  }

  void migrate(uint32_t kind, Id id, Vec3 at, Guesses guesses, const void* record) {
    region_.migrants.push_back({kind, id, at, guesses, region_.migrant_records.size()});
    region_.migrant_records.append({static_cast<const std::byte*>(record), model_.world.kinds[kind].bytes});
  }

  void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) override {
    const uint32_t mother = first_ + agent;
    if (const auto placed = place(agent, target))
      migrate(kind, child, *placed, {mother, mother, mother, mother}, record);
  }

  /// Always for the rest of the batch, and always sorted.
  detail::NeighbourList neighbours(size_t agent, uint32_t kind, double range, detail::Order) override {
    const Point *const selves = region_.stores[kind_].points[now_], *const others =
                                                                        region_.stores[kind].points[now_];
    if (agent >= lists_end_) make_lists(agent, kind, range);
    uint32_t* const begin = found_.data() + list_starts_[agent - lists_first_];
    uint32_t* const end = found_.data() + list_starts_[agent - lists_first_ + 1];
    const Point& at = selves[first_ + agent];
    const bool near_wall = at.x < 8 || at.y < 8 || at.x + 8 > period_.x || at.y + 8 > period_.y;
    last_list_ = {begin, end}, last_kind_ = kind;
    return {last_list_, &crowds_[kind], others, near_wall ? &period_ : nullptr};
  }

  [[gnu::noinline]] void make_lists(size_t agent, uint32_t kind, double range) {
    const size_t wanted = count_ - agent, first = first_ + agent;
    const std::span<const Point> points(region_.stores[kind_].points[now_] + first, wanted);
    std::array<uint32_t, batch_agents + 32> slots;
    std::iota(slots.begin(), slots.begin() + wanted, first);
    listed_.count = 0;
    const auto ask = [&](const Lattice& lattice, const CellView& view, Slow slow) {
      search(kernels_.search_across, view, seekers(lattice, points, wanted, slots.data()),
             [&](auto... found) { sift<false>(sieve(kind_, kind, range, slow), found..., listed_); });
    };
    ask(indices_[kind].lattice, indices_[kind].view(range), Slow::either);
    if (region_.keeps_pairs) ask(tile_->kept_lattice, kept_view(range), Slow::other);
    uint32_t* const next = list_starts_.data() + 1;
    std::fill_n(list_starts_.data(), wanted + 1, 0);
    for (size_t i = 0; i < listed_.count; ++i) ++next[listed_.self[i] - first];
    kernels_.sum_before({next, wanted});
    for (size_t i = 0; i < listed_.count; ++i) found_[next[listed_.self[i] - first]++] = listed_.other[i];
    lists_first_ = agent, lists_end_ = count_;
    sort_lists(wanted, region_.stores[kind].ids);
  }

  /// As NeighbourLists::sort.
  void sort_lists(size_t lists, const Id* ids) {
    const size_t count = list_starts_[lists];
    uint32_t *const keys = seeker_.data(), *const sorted = keys + 16384, *const slots = keys + 32768;
    for (uint32_t i = 0; i < count; ++i) keys[i] = (ids[slots[i] = found_[i]].high >> 45 << 13) | i;
    kernels_.sort_lists({lists, list_starts_.data(), keys}, sorted);
    uint32_t least = ~0U;
    for (size_t i = 0; i < count; ++i) found_[i] = slots[sorted[i] & 8191];
    for (size_t i = 1; i < count; ++i) least = std::min(least, sorted[i] ^ sorted[i - 1]);
    for (size_t list = 0; least < 8192 && list < lists; ++list) {
      std::sort(&found_[list_starts_[list]], &found_[list_starts_[list + 1]],
                [&](uint32_t a, uint32_t b) { return ids[a] < ids[b]; });
    }
  }

  bool find(size_t agent, uint32_t kind, Id id, detail::Sighting& found) override {
    const Store& store = region_.stores[kind];
    region_.stores[kind_].follows_links = true;
    if (found.index >= store.slots || store.ids[found.index] != id)
      found.index = region_.look_up(kind, id, found.index, *tile_);
    if (found.index == nowhere) return false;
    found.offset = model_.domain.offset(region_.stores[kind_].points[now_][first_ + agent].vector(),
                                        store.points[now_][found.index].vector());
    return dot(found.offset, found.offset) < 64;
  }

  ByteView inbox(size_t agent) override {
    inbox_.clear();
    for (const Post& post : std::span(posts_[agent], has_letters_[agent]))
      inbox_.append({reinterpret_cast<const std::byte*>(&post.letter), model_.world.letter_bytes()});
    return inbox_;
  }

  void send(const Letter& letter, ByteView fields) override {
    const Id* const ids = region_.stores[last_kind_].ids;
    const uint32_t slot =
        *std::ranges::find(last_list_, letter.to, [&](uint32_t other) { return ids[other]; });
    std::ranges::copy(fields, region_.sent.emplace_back(Post{last_kind_, slot, letter}).fields.begin());
  }

  const detail::Crowd& crowd(uint32_t kind) override { return crowds_[kind]; }
  const detail::ExactSum* pair_sums(uint32_t) override {
    return &sums_[kind_][first_ - tile_->of[kind_].first];
  }
  double exact_total(std::span<const double> terms) override { return exact_sum(terms); }
  double concentration(uint32_t grid, const Vec3& at) override { return grids_.concentration(grid, at); }
  Vec3 gradient(uint32_t grid, const Vec3& at) override { return grids_.gradient(grid, at); }
  void deposit(uint32_t grid, const Vec3& at, double amount, double uptake) override {
    grids_.deposit(grid, at, amount, uptake);
  }
  void observe(uint32_t observable, double value) override { observations_.record(observable, value); }

  Region& region_;
  const Model& model_;
  BlockGrids& grids_;
  Observations& observations_;
  const Kernels kernels_ = kernels_for(Simd::avx512);
  const Vec3 period_ = model_.domain.period();
  const double side_factor_ = setting("SIDE", 1), ahead_ = setting("AHEAD", 0),
               few_a_cube_ = setting("FEW", 2);
  const double ghosts_ahead_ = setting("GHOSTS_AHEAD", 1);

  uint64_t state_ = 0, key_ = 0;
  size_t now_ = 0, count_ = 0, lists_first_ = 0, lists_end_ = 0;
  Tile* tile_ = nullptr;
  uint32_t kind_ = 0, first_ = 0, last_kind_ = 0;
  std::array<detail::Crowd, kinds> crowds_;
  std::array<const detail::Crowd*, kinds> crowd_list_;
  std::vector<Tile*> order_;
  size_t turn_ = 0;
  std::array<SlotIndex, kinds> indices_;
  std::array<Array<uint32_t>, kinds> loose_slots_, next_slots_;  ///< ghosts, and fast segments
  std::array<size_t, kinds> loose_own_, next_own_;
  std::array<Array<Point>, kinds> loose_points_;
  Array<Point> soma_points_;
  std::array<Array<detail::ExactSum>, kinds> sums_;
  Array<uint32_t> seeker_slots_, seeker_cells_, seeker_codes_;
  Array<uint32_t> seeker_{1 << 18}, found_{1 << 18};
  std::array<uint32_t, batch_agents + 1> list_starts_;
  std::span<const uint32_t> last_list_;
  Bytes inbox_;
  Near near_;
  Listed listed_;
  alignas(64) std::array<std::byte, 64 * batch_agents> shown_{};
  std::array<uint8_t, batch_agents> has_letters_;
  std::array<const Post*, batch_agents> posts_;
  alignas(64) std::array<detail::RandomWords, batch_agents> random_;
  detail::Outcomes outcomes_;
  detail::Cursor cursor_;
};

}  // namespace halo::in_place
