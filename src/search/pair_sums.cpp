#include "search/pair_sums.hpp"

#include <algorithm>
#include <bit>

#include "agents/model_call.hpp"

namespace halo {
namespace {

/// With fewer agents for each pair, a table of sums is faster than lists of terms.
constexpr size_t agents_for_a_sparse_pair = 4;

/// With more for each agent, measuring those that are out of range costs more than a fresh search.
constexpr size_t most_kept_pairs_each = 6;

/// Fewer measured pairs wait for more, since each call of a term costs as much as some tens of pairs do.
constexpr size_t full_enough_batch = PairColumns::capacity * 3 / 4;

/// Narrower rows of visible fields share their cache lines with so many others that pairs seldom miss them.
constexpr size_t narrowest_row_to_prefetch = 16;

// See journal/fused-step.md for both. With more pairs for each agent, ordering them costs more than it
// spares.
constexpr size_t usual_pages_in_a_tile = 8, most_tiled_pairs_each = 1;

bool is_anchored(const Surroundings::Group& group) {
  return group.part == Surroundings::Group::Part::anchored;
}

std::array<int32_t, 3> near_periods(const Domain& domain, const Box& box) {
  std::array<int32_t, 3> periods{};
  for (size_t axis = 0; axis < 3; ++axis) {
    const double period = domain.period()[axis];
    if (!(period < 0x1p31 * domain.resolution()) ||
        std::min(box.low[axis], period - box.high[axis]) > domain.radius())
      continue;
    const double units = period / domain.resolution();
    if (units == std::floor(units)) periods[axis] = static_cast<int32_t>(units);
  }
  return periods;
}

/// Asks for the cache line in the middle of each slot's row.
[[gnu::always_inline]] inline void prefetch_rows(const void* column, size_t row_bytes,
                                                 std::span<const uint32_t> slots) {
  for (const uint32_t slot : slots) detail::prefetch(column, slot * row_bytes + row_bytes / 2);
}

void in_batches(const uint32_t* self, const uint32_t* other, size_t count, const auto& take) {
  for (size_t first = 0; first < count; first += PairColumns::capacity) {
    ModelCall::note_progress();
    take(self + first, other + first, std::min(PairColumns::capacity, count - first));
  }
}

}  // namespace

PairSums::PairSums(const SearchRules& rules, Surroundings& surroundings, SearchAudit* audit)
    : rules_(rules), kernels_(rules.kernels), surroundings_(surroundings), audit_(audit) {
  for (size_t index = 0; index < rules.model.world.pair_sums.size(); ++index) {
    for (const detail::PairTerm& term : rules.model.world.pair_sums[index].terms) {
      sums_[index].tables.try_emplace(term.self_kind, kernels_);
      sums_[index].tables.try_emplace(term.other_kind, kernels_);
    }
  }
}

const detail::ExactSum* PairSums::of(uint32_t sum, uint32_t kind, uint32_t first_slot) {
  static constexpr std::array<detail::ExactSum, page_slots> zeros{};
  const auto table = sums_[sum].tables.find(kind);
  if (table == sums_[sum].tables.end()) return zeros.data();
  if (!sums_[sum].is_computed) compute(sum);
  for (Sweep& sweep : sums_[sum].sweeps) {
    if (sweep.job.term.self_kind == kind) add_tiles_through(sweep, first_slot);
  }
  if (audit_ != nullptr) audit_->check_sums(rules_.model.world.pair_sums[sum], kind, first_slot);
  return table->second.of_page(first_slot);
}

void PairSums::compute(uint32_t index) {
  const Scene& scene = surroundings_.scene();
  Sum& totals = sums_[index];
  totals.sweeps.clear();
  totals.is_dense = std::exchange(totals.pairs, 0) > std::exchange(totals.most_sparse_pairs, 0);
  for (auto& [kind, table] : totals.tables) {
    table.reset(scene, kind, surroundings_.end_slot(kind), totals.is_dense);
    totals.most_sparse_pairs += scene.own->shown(scene.state, kind).count / agents_for_a_sparse_pair;
  }
  // Terms within a kind go first, since those across kinds can make do with their indices.
  const detail::PairSumSpec& sum = rules_.model.world.pair_sums[index];
  for (const bool one_kind : {true, false}) {
    for (const detail::PairTerm& term : sum.terms) {
      if ((term.self_kind == term.other_kind) != one_kind) continue;
      add_term({sum, term, term.range_or(rules_.domain.radius()), totals, totals.tables.at(term.self_kind),
                totals.tables.at(term.other_kind)});
    }
  }
  totals.is_computed = true;
}

void PairSums::add_term(const Job& job) {
  pairs_.count = 0;
  Group &selves = surroundings_.fresh(job.term.self_kind), &others = surroundings_.fresh(job.term.other_kind);
  Group* const anchored_selves = surroundings_.anchored(job.term.self_kind);
  Group* const anchored_others = surroundings_.anchored(job.term.other_kind);
  if (anchored_selves != nullptr && anchored_others != nullptr)
    add_kept_pairs(job, *anchored_selves, *anchored_others);
  if (anchored_others != nullptr) add_fresh_pairs(job, selves, *anchored_others);
  if (anchored_selves != nullptr && &selves != &others) add_fresh_pairs(job, *anchored_selves, others);
  add_fresh_pairs(job, selves, others);
  if (pairs_.count != 0) add_measured(job);
}

PairGeometry PairSums::geometry_of(const Job& job, const Group& selves, const Group& others) const {
  const auto end = [&](const Group& group) {
    return PairEnd{surroundings_.positions(group.kind), is_anchored(group) ? mark::anchored : 0,
                   job.term.in_contact ? rules_.kinds[group.kind].extent_tick : 0};
  };
  return {.self = end(selves),
          .other = end(others),
          .range = job.range,
          .oriented = job.sum.antisymmetric && selves.kind == others.kind,
          .as_floats = job.term.takes_floats,
          .direct = rules_.direct,
          .near_periods = near_periods(rules_.domain, surroundings_.scene().box)};
}

void PairSums::search(Group& selves, Group& others, double reach, const auto& take) {
  const bool alike = is_anchored(selves) == is_anchored(others);
  const auto size = [&](Group& group) { return surroundings_.members(group, reach).slots.size(); };
  const bool selves_seek = alike ? size(selves) <= size(others) : is_anchored(others);
  Group &sought = selves_seek ? others : selves, &seeks = selves_seek ? selves : others;
  const Members& seeking = surroundings_.members(seeks, reach);
  if (seeking.slots.empty()) return;

  const bool within = &selves == &others;
  const size_t count = within ? SIZE_MAX : seeking.slots.size();
  const double range = reach + (within ? 2 : 1) * surroundings_.drift(seeks);
  const MemberIndex& index = within ? surroundings_.current_index(sought, reach, range, count)
                                    : surroundings_.index(sought, reach, count, surroundings_.drift(seeks));
  if (index.cells.slots().empty()) return;
  if (!alike) index.cells.warm_for(count);
  Seekers seekers = index.cells.members();
  if (!within) {
    cells_.resize(count + CellView::overrun);
    codes_.resize(count + CellView::overrun);
    index.cells.locate(seeking.positions, seeking.slots, seeking.own, cells_.data(), codes_.data());
    seekers = {cells_.data(), codes_.data(), seeking.slots.data(), count};
  }

  constexpr size_t enough = 4 * PairColumns::capacity - 64;
  for (Array<uint32_t>* room : {&seeker_, &found_}) {
    room->clear();  // so that growing copies nothing
    room->resize(index.cells.room_to_search(enough));
  }
  const CellView cells = index.cells.view(range + index.drift + rules_.domain.slack());
  for (size_t next = 0; next < seekers.count;) {
    Candidates found{seeker_.data(), found_.data()};
    next = (within ? kernels_.search_within : kernels_.search_across)(cells, seekers, next, enough, found);
    if (!alike)
      prefetch_rows(surroundings_.positions(sought.kind).column, position_bytes_, {found.found, found.count});
    in_batches(selves_seek ? found.seeker : found.found, selves_seek ? found.found : found.seeker,
               found.count, take);
  }
}

void PairSums::add_fresh_pairs(const Job& job, Group& selves, Group& others) {
  const PairGeometry geometry = geometry_of(job, selves, others);
  search(selves, others, job.range, [&](auto... batch) { add_batch(job, geometry, batch...); });
}

bool PairSums::list_pairs(const Job& job, Group& selves, Group& others) {
  const PairGeometry geometry = geometry_of(job, selves, others);
  PairGeometry generous = geometry;
  generous.gap = surroundings_.drift(selves) + surroundings_.drift(others) + rules_.domain.slack();
  generous.range += generous.gap;
  generous.oriented = false;
  generous.as_floats = true;
  listed_selves_.clear();
  listed_others_.clear();
  const auto add = [&](auto... batch) { add_batch(job, geometry, batch...); };
  const auto are_too_many = [&] {
    return listed_selves_.size() > most_kept_pairs_each * std::max(selves.members.own, others.members.own);
  };
  search(selves, others, job.range, [&](auto... batch) {
    if (are_too_many()) return add(batch...);
    kernels_.measure(generous, batch..., pairs_);
    const size_t count = std::exchange(pairs_.count, 0);
    listed_selves_.append({pairs_.self.data(), count});
    listed_others_.append({pairs_.other.data(), count});
  });
  if (are_too_many()) {
    in_batches(listed_selves_.data(), listed_others_.data(), listed_selves_.size(), add);
    for (const uint32_t kind : {selves.kind, others.kind}) surroundings_.scene().own->give_up(kind);
    return false;
  }
  return true;
}

void PairSums::add_kept_pairs(const Job& job, Group& selves, Group& others) {
  const PairGeometry geometry = geometry_of(job, selves, others);
  auto& by_key = surroundings_.kept().pairs;
  const KeptSearch::PairKey key{selves.kind, others.kind, job.range, job.term.in_contact};
  if (!by_key.contains(key)) {
    if (!list_pairs(job, selves, others)) return;
    const std::array<KeptPairs::End, 2> ends{
        {{listed_selves_, job.self_sums.pages()}, {listed_others_, job.other_sums.pages()}}};
    by_key.try_emplace(key, ends, pages_in_a_tile(job, selves), position_bytes_);
  }
  Sweep sweep{job, geometry, by_key.at(key)};
  &selves == &others ? job.totals.sweeps.push_back(sweep) : add_next_tile(sweep);
}

size_t PairSums::pages_in_a_tile(const Job& job, const Group& group) const {
  if (audit_ != nullptr) return 1;  // audited runs are small, and should still have several tiles
  const bool pays = listed_selves_.size() <= most_tiled_pairs_each * group.members.own;
  return pays ? usual_pages_in_a_tile : std::bit_ceil(job.self_sums.pages().pages());
}

void PairSums::add_tiles_through(Sweep& sweep, uint32_t first_slot) {
  if (sweep.next_tile == sweep.pairs.tiles()) return;
  pairs_.count = 0;
  for (const size_t end = sweep.pairs.first_tile_after(first_slot); sweep.next_tile < end;)
    add_next_tile(sweep);
  if (pairs_.count != 0) add_measured(sweep.job);
}

void PairSums::add_next_tile(Sweep& sweep) {
  const KeptPairs::Tile tile = sweep.pairs.tile(sweep.next_tile++);
  const auto position = [&](size_t end, uint32_t slot) {
    const PairEnd& its = end == 0 ? sweep.geometry.self : sweep.geometry.other;
    return static_cast<const std::byte*>(its.positions.column) + slot * position_bytes_;
  };
  // Measuring would wait for a few cache lines at a time. These short loops fetch many at once.
  for (const uint32_t first : tile.pages) read_through(position(0, first), page_slots * position_bytes_);
  for (size_t end = 0; end < tile.outside.size(); ++end) {
    for (const uint32_t slot : tile.outside[end]) read_through(position(end, slot), 1);
  }
  in_batches(tile.ends[0].data(), tile.ends[1].data(), tile.ends[0].size(),
             [&](const uint32_t* self, const uint32_t* other, size_t count) {
               for (const uint32_t* next : {self + count, other + count})
                 detail::prefetch(next, 0, count * sizeof *next);
               add_batch(sweep.job, sweep.geometry, self, other, count);
             });
}

// Which of two agents is `self` must follow from the state alone. Then the sum is the same on every
// layout even if the model's term is antisymmetric only up to rounding.
void PairSums::add_batch(const Job& job, const PairGeometry& geometry, const uint32_t* self,
                         const uint32_t* other, size_t count) {
  count_ += count;
  const size_t first = pairs_.count;
  if (kernels_.measure(geometry, self, other, count, pairs_)) orient_coincident(job.term.self_kind, first);
  // A plain term branches on what it loads, so by itself it would wait for one row after another.
  for (const auto& [kind, slots] : {std::pair(job.term.self_kind, pairs_.self.data()),
                                    std::pair(job.term.other_kind, pairs_.other.data())}) {
    const size_t bytes = rules_.model.world.kinds[kind].visible_bytes;
    if (bytes >= narrowest_row_to_prefetch)
      prefetch_rows(surroundings_.scene().crowds[kind].visible, bytes, {slots + first, slots + pairs_.count});
  }
  if (pairs_.count >= full_enough_batch) add_measured(job);
}

void PairSums::add_measured(const Job& job) {
  const auto for_each_input = [&](const auto& change) {
    change(pairs_.self), change(pairs_.other);
    for (size_t axis = 0; axis < 3; ++axis)
      job.term.takes_floats ? change(pairs_.float_offsets[axis]) : change(pairs_.offsets[axis]);
  };
  const size_t count = std::min(pairs_.count, PairColumns::capacity), left = pairs_.count - count;
  if (left == 0)  // a PairBatch is padded with pairs that can be read
    for_each_input([&](auto& column) { std::fill_n(&column[count], detail::group_slots, +column[0]); });
  pairs_.count = count;
  evaluate(job);
  if (job.term.self_kind == job.term.other_kind && !job.sum.antisymmetric) {
    kernels_.turn_round(pairs_, job.term.takes_floats);
    evaluate(job);
  }
  for_each_input([&](auto& column) { std::copy_n(&column[count], left, column.begin()); });
  pairs_.count = left;
}

void PairSums::evaluate(const Job& job) {
  const std::span crowds = surroundings_.scene().crowds;
  const auto offsets = [&](size_t axis) -> const void* {
    if (job.term.takes_floats) return pairs_.float_offsets[axis].data();
    return pairs_.offsets[axis].data();
  };
  if (audit_ != nullptr) audit_->note_pairs(job.sum, job.term, pairs_);
  job.term.evaluate({pairs_.count, crowds[job.term.self_kind], crowds[job.term.other_kind],
                     pairs_.self.data(), pairs_.other.data(), offsets(0), offsets(1), offsets(2),
                     1 / job.sum.quantum, pairs_.x.data(), pairs_.y.data(), pairs_.z.data()},
                    kernels_.simd);
  check_float_mode();
  accumulate(job);
}

void PairSums::accumulate(const Job& job) {
  Sum& totals = job.totals;
  totals.pairs += pairs_.count;
  if (totals.pairs > totals.most_sparse_pairs && !std::exchange(totals.is_dense, true)) {
    for (auto& [kind, table] : totals.tables) table.make_dense();
  }
  if (totals.is_dense) {
    kernels_.accumulate(pairs_, job.self_sums.sums(),
                        job.sum.antisymmetric ? job.other_sums.sums() : SlotView<detail::ExactSum>{});
  } else {
    job.self_sums.list(pairs_, pairs_.self.data(), 1);
    if (job.sum.antisymmetric) job.other_sums.list(pairs_, pairs_.other.data(), -1);
  }
}

void PairSums::orient_coincident(uint32_t kind, size_t first) {
  const Id* const ids = surroundings_.scene().crowds[kind].ids;
  const Positions positions = surroundings_.positions(kind);
  for (size_t i = first; i < pairs_.count; ++i) {
    uint32_t &self = pairs_.self[i], &other = pairs_.other[i];
    if (positions.at(self) == positions.at(other) && ids[other] < ids[self]) std::swap(self, other);
  }
}

}  // namespace halo
