#include "search/neighbour_lists.hpp"

#include <algorithm>
#include <bit>

namespace halo {
namespace {

constexpr size_t questions_remembered = 8;
/// A stretch ends once it has so many entries, so that they stay in the nearest cache.
constexpr size_t enough = 2048;
/// What an agent's search costs, alone and in a stretch, in units of what each of its entries costs.
constexpr double cost_alone = 25, cost_in_stretch = 15;
/// With so few entries each, it pays to search with an agent in each lane, and sort the entries by agent.
constexpr double most_entries_to_search_together = 4;
/// A kept index lets in strangers, and needs a second search for the fast agents. What that costs for each
/// asker, and what a fresh index costs for each agent, in units of what it costs for each entry.
constexpr size_t keeping_cost_of_an_asker = 3, cost_of_indexing = 2;
/// A stretch is sorted as a whole if agents ask for the order at least once in so many turns.
constexpr double longest_gap_to_sort_all = 1.5;
/// Likewise, the rest of a page is located at once. One agent alone takes a whole vector's latency.
constexpr double longest_gap_to_locate_all = 12;
/// With more entries each, an agent is in so many lists that few of them miss the cache.
constexpr double most_entries_to_prefetch = 16;
constexpr size_t narrowest_listed_row_to_prefetch = 8;

/// Where an entry's id bits are the same as the next one's. `count` if nowhere from `first` on.
size_t next_tie(const uint32_t* keys, size_t first, size_t count, uint32_t index_mask) {
  constexpr size_t group = 32;
  for (; first + group < count; first += group) {
    uint32_t least = UINT32_MAX;
    for (size_t i = first; i < first + group; ++i) least = std::min(least, keys[i] ^ keys[i + 1]);
    if (least <= index_mask) break;
  }
  for (; first + 1 < count; ++first) {
    if ((keys[first] ^ keys[first + 1]) <= index_mask) return first;
  }
  return count;
}

[[gnu::noinline]] void sort_by_id(std::span<uint32_t> keys, const Id* ids, const uint32_t* slots,
                                  uint32_t index_mask) {
  std::ranges::sort(keys, std::less(), [=](uint32_t key) { return ids[slots[key & index_mask]]; });
}

size_t work_to_sort(size_t count) { return count * std::bit_width(count); }

}  // namespace

void NeighbourLists::Demand::note(uint64_t turn) {
  if (const uint64_t gap = turn - std::exchange(last_turn_, turn); gap != 0)
    mean_gap_ += (std::min(static_cast<double>(gap), longest_gap) - mean_gap_) / 16;
}

size_t NeighbourLists::Answers::indexed() const {
  size_t count = 0;
  for (const CellIndex* index : indices) count += index->slots().size();
  return count;
}

void NeighbourLists::begin(uint32_t kind, const PageSlots& page) {
  asking_kind_ = kind;
  page_ = page;
  askers_.clear();
  first_turn_ = std::exchange(end_turn_, end_turn_ + page.count());
}

void NeighbourLists::list_askers() {
  append_slots(askers_, page_slots, [&](uint32_t* room) { return kernels_.list_slots(page_, room); });
  for (size_t i = 0; i < askers_.size(); ++i)
    asker_of_slot_[askers_[i] % page_slots] = static_cast<uint8_t>(i);
}

std::span<const uint32_t> NeighbourLists::of(uint32_t slot, detail::Sought sought, double range,
                                             detail::Order order) {
  if (askers_.empty()) list_askers();
  const size_t asker = asker_of_slot_[slot % page_slots];
  const uint64_t turn = first_turn_ + asker;
  Answers& answers = answers_to({asking_kind_, sought, range}, turn);
  answers.asked.note(turn);
  if (turn >= answers.end_turn || turn < answers.first_turn) {
    search(answers, asker);
    if (answers.entries_each < most_entries_to_prefetch) prefetch_neighbours(answers);
  }
  const uint32_t* const start = answers.starts.data() + (turn - answers.first_turn);
  const size_t count = start[1] - start[0];
  if (order == detail::Order::by_id) answers.asked_sorted.note(turn);
  if (order == detail::Order::any || count < 2) return {answers.unsorted.data() + start[0], count};
  if (turn >= answers.sorted_end_turn || turn < answers.sorted_first_turn) sort(answers, turn);
  return {answers.sorted.data() + start[0], count};
}

void NeighbourLists::count_all(detail::Sought sought, double range, uint32_t* counts) {
  if (askers_.empty()) list_askers();
  Answers& answers = answers_to({asking_kind_, sought, range}, first_turn_);
  answers.asked.note(first_turn_);
  answers.asked.note_all();
  for (size_t asker = 0; asker < askers_.size();) {
    search(answers, asker);
    const size_t end = answers.end_turn - first_turn_;
    for (const uint32_t* start = answers.starts.data(); asker < end; ++asker, ++start)
      counts[askers_[asker] % page_slots] = start[1] - start[0];
  }
}

NeighbourLists::Answers& NeighbourLists::answers_to(const Question& question, uint64_t turn) {
  for (Answers& answers : answers_) {
    if (answers.question == question) return answers;
  }
  const auto oldest =
      std::ranges::min_element(answers_, {}, [](const Answers& one) { return one.asked.last_turn(); });
  const bool reuse = answers_.size() >= questions_remembered && oldest->asked.last_turn() != turn;
  Answers& answers = reuse ? *oldest : answers_.emplace_back();
  answers.question = question;
  answers.asked = answers.asked_sorted = {};
  answers.end_turn = answers.sorted_end_turn = answers.located_end_turn = answers.block = 0;
  return answers;
}

void NeighbourLists::enter_block(Answers& answers) {
  const Question& question = answers.question;
  answers.block = block_;
  answers.tie_work = answers.keeping_cost = 0;
  answers.is_ranked = false;
  answers.indices.clear();
  answers.searches.clear();
  const auto search_in = [&](Surroundings::Group& group, uint32_t required_marks) {
    const MemberIndex& index = surroundings_.index(group, question.range);
    if (index.cells.slots().empty() && !answers.indices.empty()) return;
    answers.indices.push_back(&index.cells);
    answers.searches.push_back(
        {index.cells.view(question.range + index.drift + domain_.slack()), {}, required_marks});
  };
  if (question.sought.subpopulation != detail::Sought::whole_kind) {
    search_in(surroundings_.subpopulation(question.sought.subpopulation), 0);
  } else {
    if (Surroundings::Group* anchored = surroundings_.anchored(question.sought.kind))
      search_in(*anchored, mark::anchored);
    search_in(surroundings_.fresh(question.sought.kind), 0);
  }
  if (question.sought == detail::Sought{question.asking_kind} &&
      answers.entries_each > most_entries_to_search_together &&
      answers.asked_sorted.mean_gap() < longest_gap_to_sort_all) {
    // Sorting will read nearly all ids, in no order.
    const Scene& scene = surroundings_.scene();
    for (const PageSlots& page : scene.own->shown(scene.state, question.asking_kind).pages)
      read_through(scene.crowds[question.asking_kind].ids + page.first, page_slots * sizeof(Id));
  }
  const size_t room = enough + answers.indexed() + CellView::overrun;
  for (Array<uint32_t>* entries : {&answers.unsorted, &answers.sorted, &seeker_, &keys_})
    entries->resize(std::max(room, entries->size()));
  answers.starts.resize(page_slots + 1);
}

void NeighbourLists::locate(Answers& answers, size_t first, size_t count) {
  const uint64_t turn = first_turn_ + first;
  if (count > 1 || turn < answers.located_first_turn || turn >= answers.located_end_turn) {
    const bool goes_ahead = count == 1 && answers.asked.mean_gap() < longest_gap_to_locate_all;
    const std::span<const uint32_t> slots(askers_.data() + first, goes_ahead ? end_turn_ - turn : count);
    for (size_t i = 0; i < answers.indices.size(); ++i) {
      answers.indices[i]->locate(surroundings_.positions(asking_kind_), slots, slots.size(),
                                 answers.cells[i].data(), answers.codes[i].data());
    }
    answers.located_first_turn = turn;
    answers.located_end_turn = turn + slots.size();
  }
  const size_t place = turn - answers.located_first_turn;
  for (size_t i = 0; i < answers.indices.size(); ++i)
    answers.searches[i].seekers = {&answers.cells[i][place], &answers.codes[i][place], &askers_[first],
                                   count};
}

// Searches for the agent `first`, and for those after it if they are likely to ask.
void NeighbourLists::search(Answers& answers, size_t first) {
  const Question& question = answers.question;
  const uint64_t turn = first_turn_ + first;
  const bool stretch =
      answers.asked.mean_gap() * (cost_in_stretch + answers.entries_each) < cost_alone + answers.entries_each;
  const auto fitting = [&] {
    return static_cast<size_t>(enough / (answers.entries_each + 1)) / 16 * 16 + 16;
  };
  const size_t wanted = stretch ? std::min(fitting(), end_turn_ - turn) : 1;

  if (answers.block != block_) enter_block(answers);
  const Positions selves = surroundings_.positions(asking_kind_);
  locate(answers, first, wanted);

  Candidates candidates{seeker_.data(), answers.unsorted.data()};
  const bool are_sparse = stretch && answers.entries_each < most_entries_to_search_together;
  const size_t askers =
      are_sparse && search_together(answers, first, candidates)
          ? wanted
          : kernels_.search_each(answers.searches, enough, candidates, answers.starts.data());
  answers.entries_each = static_cast<double>(candidates.count) / static_cast<double>(askers);
  if (answers.entries_each < most_entries_to_prefetch) prefetch_candidates(answers, candidates.count, turn);
  kernels_.keep_neighbours(selves, surroundings_.positions(question.sought.kind), question.range,
                           seeker_.data(), {askers, answers.starts.data(), answers.unsorted.data()});
  count_ += candidates.count;
  answers.keeping_cost += candidates.count + keeping_cost_of_an_asker * askers;
  if (answers.searches[0].required_marks != 0 && answers.keeping_cost > cost_of_indexing * answers.indexed())
    surroundings_.scene().own->give_up(question.sought.kind);
  answers.first_turn = turn;
  answers.end_turn = turn + askers;
  answers.sorted_end_turn = 0;
}

// The exact test reads their positions, and a sort their ids. A loop that only asks has more misses under
// way.
void NeighbourLists::prefetch_candidates(const Answers& answers, size_t count, uint64_t turn) const {
  const detail::Crowd crowd = surroundings_.scene().crowds[answers.question.sought.kind];
  const size_t position_bytes = detail::Space{domain_.resolution()}.position_bytes();
  const bool sorts = turn - answers.asked_sorted.last_turn() < page_slots;
  asm volatile("");  // g++ drops the call of a function that only prefetches
  for (const uint32_t entry : std::span(answers.unsorted.data(), count)) {
    const size_t slot = entry & ~mark::anchored;
    detail::prefetch(crowd.positions, slot * position_bytes);
    if (sorts) detail::prefetch(crowd.ids, slot * sizeof(Id));
  }
}

// A rule branches on the visible fields that it loads, so by itself it would wait for one row after another.
void NeighbourLists::prefetch_neighbours(const Answers& answers) const {
  const uint32_t kind = answers.question.sought.kind;
  const size_t bytes = world_.kinds[kind].visible_bytes;
  if (bytes < narrowest_listed_row_to_prefetch) return;
  const std::byte* const rows = surroundings_.scene().crowds[kind].visible;
  const size_t count = answers.starts[answers.end_turn - answers.first_turn];
  asm volatile("");
  for (const uint32_t slot : std::span(answers.unsorted.data(), count)) {
    detail::prefetch(rows, slot * bytes);
    detail::prefetch(rows, (slot + 1) * bytes - 1);
  }
}

// Does what SearchKernels::search_each does for the whole stretch, or returns false if there is no room.
bool NeighbourLists::search_together(Answers& answers, size_t first, Candidates& out) {
  size_t count = 0;
  for (size_t i = 0; i < answers.indices.size(); ++i) {
    const ListSearch& search = answers.searches[i];
    for (Array<uint32_t>* room : {&loose_seekers_, &loose_found_}) {
      room->resize(count);
      room->extend(answers.indices[i]->room_to_search(enough));
    }
    Candidates loose{loose_seekers_.data() + count, loose_found_.data() + count};
    kernels_.search_across(search.cells, search.seekers, 0, enough, loose);
    if ((count += loose.count) >= enough) return false;
    for (uint32_t& slot : std::span(loose.found, search.required_marks != 0 ? loose.count : 0))
      slot |= search.required_marks;
  }
  const std::span starts(answers.starts.data(), answers.searches[0].seekers.count + 1);
  const auto next_of = [&](size_t entry) -> uint32_t& {
    return starts[asker_of_slot_[loose_seekers_[entry] % page_slots] - first + 1];
  };
  std::ranges::fill(starts, 0);
  for (size_t entry = 0; entry < count; ++entry) ++next_of(entry);
  kernels_.sum_before(starts);
  for (size_t entry = 0; entry < count; ++entry) {
    const uint32_t place = next_of(entry)++;
    out.seeker[place] = loose_seekers_[entry];
    out.found[place] = loose_found_[entry];
  }
  out.count = count;
  return true;
}

void NeighbourLists::rank(Answers& answers) {
  const uint32_t kind = answers.question.sought.kind;
  Array<uint32_t> by_id;
  for (const CellIndex* index : answers.indices) by_id.append(index->slots());
  std::ranges::sort(by_id, std::less(),
                    [ids = surroundings_.scene().crowds[kind].ids](uint32_t slot) { return ids[slot]; });
  answers.ranks.reset(surroundings_.end_slot(kind));
  for (const uint32_t slot : by_id) answers.ranks.cover(slot);
  answers.ranks.make_items();
  const int shift = std::countl_zero(static_cast<uint32_t>(by_id.size()));
  for (uint32_t place = 0; place < by_id.size(); ++place) answers.ranks.view()[by_id[place]] = place << shift;
  answers.is_ranked = true;
}

void NeighbourLists::sort(Answers& answers, uint64_t turn) {
  answers.sorted_first_turn = turn;
  answers.sorted_end_turn =
      answers.asked_sorted.mean_gap() < longest_gap_to_sort_all ? answers.end_turn : turn + 1;
  uint32_t* const starts = answers.starts.data() + (turn - answers.first_turn);
  const size_t lists = answers.sorted_end_turn - turn, begin = starts[0], end = starts[lists];
  const Id* const ids = surroundings_.scene().crowds[answers.question.sought.kind].ids;
  const uint32_t* const unsorted = answers.unsorted.data();
  uint32_t* const keys = keys_.data();
  uint32_t* const sorted = answers.sorted.data();

  const auto index_mask = static_cast<uint32_t>(std::bit_ceil(end + 1) - 1);
  if (!answers.is_ranked && answers.tie_work > work_to_sort(answers.indexed())) rank(answers);
  const auto make_keys = [&](auto first_bits) {
    for (size_t i = begin; i < end; ++i) keys[i] = (first_bits(unsorted[i]) & ~index_mask) | i;
  };
  if (!answers.is_ranked) {
    make_keys([ids](uint32_t other) { return static_cast<uint32_t>(ids[other].high >> 32); });
  } else {
    make_keys([ranks = answers.ranks.view()](uint32_t other) { return ranks[other]; });
  }
  kernels_.sort_lists({lists, starts, keys}, sorted);
  detail::with_simd(kernels_.simd, [&] {
    for (size_t tie = begin; (tie = next_tie(sorted, tie, end, index_mask)) < end;) {
      const uint32_t* const next = std::upper_bound(starts, starts + lists, tie);
      if (tie + 1 < *next) {
        sort_by_id({sorted + next[-1], sorted + *next}, ids, unsorted, index_mask);
        answers.tie_work += work_to_sort(*next - next[-1]);
      }
      tie = *next;
    }
    for (size_t i = begin; i < end; ++i) sorted[i] = unsorted[sorted[i] & index_mask];
  });
}

}  // namespace halo
