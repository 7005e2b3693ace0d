#include "step/neighbour_lists.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace halo {
namespace {

constexpr size_t questions_remembered = 8;
/// A stretch ends once it has so many entries, so that they stay in the nearest cache.
constexpr size_t enough = 2048;
/// What an agent's search costs, alone and in a stretch, in units of what each of its entries costs.
constexpr double cost_alone = 25, cost_in_stretch = 15;
/// A stretch is sorted as a whole if agents ask for the order at least once in so many turns.
constexpr double longest_gap_to_sort_all = 1.5;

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

[[gnu::noinline]] void sort_by_id(std::span<uint32_t> keys, const Id* ids, uint32_t index_mask) {
  std::ranges::sort(keys, std::less(), [=](uint32_t key) { return ids[key & index_mask]; });
}

size_t work_to_sort(size_t count) { return count * std::bit_width(count); }

void rank(std::span<const Id> ids, Array<uint32_t>& ranks) {
  Array<uint32_t> by_id(ids.size());
  std::iota(by_id.begin(), by_id.end(), 0);
  sort_by_id(by_id, ids.data(), UINT32_MAX);
  ranks.resize(ids.size());
  const int shift = std::countl_zero(static_cast<uint32_t>(ids.size()));
  for (uint32_t place = 0; place < ids.size(); ++place) ranks[by_id[place]] = place << shift;
}

}  // namespace

void NeighbourLists::Demand::note(uint64_t turn) {
  if (const uint64_t gap = turn - std::exchange(last_turn_, turn); gap != 0)
    mean_gap_ += (std::min(static_cast<double>(gap), longest_gap) - mean_gap_) / 16;
}

void NeighbourLists::begin(uint32_t kind) {
  asking_kind_ = kind;
  first_turn_ = std::exchange(end_turn_, end_turn_ + surroundings_.own(kind));
}

detail::NeighbourList NeighbourLists::of(size_t agent, uint32_t kind, double range, detail::Order order) {
  const uint64_t turn = first_turn_ + agent;
  Answers& answers = answers_to({asking_kind_, kind, range}, turn);
  answers.asked.note(turn);
  if (turn >= answers.end_turn) search(answers, agent);
  if (order == detail::Order::by_id) {
    answers.asked_sorted.note(turn);
    if (turn >= answers.sorted_end_turn) sort(answers, turn);
  }
  const uint32_t* const start = answers.starts.data() + (turn - answers.first_turn);
  const Array<uint32_t>& entries = order == detail::Order::by_id ? answers.sorted : answers.unsorted;
  return {
      .indices = {entries.data() + start[0], start[1] - start[0]},
      .crowd = &answers.others->crowd,
      .points = answers.others->points.data(),
      .period = is_near_periodic_wall(surroundings_.own_points(asking_kind_)[agent]) ? &period_ : nullptr};
}

bool NeighbourLists::is_near_periodic_wall(const Point& at) const {
  if (!surroundings_.wraps()) return false;
  const double reach = domain_.radius() + 4 * domain_.slack();
  const auto is_near = [reach](double place, double period) {
    return int{period != INFINITY} & (int{place < reach} | int{place + reach > period});
  };
  return (is_near(at.x, period_.x) | is_near(at.y, period_.y) | is_near(at.z, period_.z)) != 0;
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
  answers.end_turn = answers.sorted_end_turn = answers.block_end_turn = 0;
  return answers;
}

void NeighbourLists::enter_block(Answers& answers) {
  const Question& question = answers.question;
  answers.block_end_turn = end_turn_;
  answers.tie_work = 0;
  answers.ranks.clear();
  answers.index = &surroundings_.index(question.kind, question.range);
  answers.view = answers.index->view(question.range + domain_.slack());
  answers.others = &surroundings_.gathered(question.kind);
  const size_t room = enough + answers.others->points.size() + CellView::overrun;
  for (Array<uint32_t>* entries : {&answers.unsorted, &answers.sorted, &seeker_, &keys_})
    entries->resize(std::max(room, entries->size()));
  answers.starts.resize(longest_stretch + 1);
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
  const size_t wanted = stretch ? std::min({longest_stretch, fitting(), end_turn_ - turn}) : 1;

  if (turn >= answers.block_end_turn) enter_block(answers);
  const Point* const selves = surroundings_.own_points(asking_kind_);
  std::array<uint32_t, longest_stretch> cells, codes, agents;
  answers.index->locate({selves + first, wanted}, wanted, cells.data(), codes.data());
  std::iota(agents.begin(), agents.begin() + wanted, first);

  Candidates candidates{seeker_.data(), answers.unsorted.data()};
  const size_t askers =
      kernels_.search_each(answers.view, {cells.data(), codes.data(), agents.data(), wanted}, enough,
                           candidates, answers.starts.data());
  kernels_.keep_neighbours({selves, answers.others->points.data(), period_, question.range}, seeker_.data(),
                           {askers, answers.starts.data(), answers.unsorted.data()});
  answers.entries_each = static_cast<double>(candidates.count) / static_cast<double>(askers);
  count_ += candidates.count;
  answers.first_turn = turn;
  answers.end_turn = turn + askers;
}

void NeighbourLists::sort(Answers& answers, uint64_t turn) {
  answers.sorted_end_turn =
      answers.asked_sorted.mean_gap() < longest_gap_to_sort_all ? answers.end_turn : turn + 1;
  uint32_t* const starts = answers.starts.data() + (turn - answers.first_turn);
  const size_t lists = answers.sorted_end_turn - turn, begin = starts[0], end = starts[lists];
  const Id* const ids = answers.others->ids.data();
  const uint32_t* const unsorted = answers.unsorted.data();
  uint32_t* const keys = keys_.data();
  uint32_t* const sorted = answers.sorted.data();

  const auto index_mask = static_cast<uint32_t>(std::bit_ceil(answers.others->points.size() + 1) - 1);
  if (answers.ranks.empty() && answers.tie_work > work_to_sort(answers.others->ids.size()))
    rank(answers.others->ids, answers.ranks);
  const auto make_keys = [&](auto first_bits) {
    for (size_t i = begin; i < end; ++i) keys[i] = (first_bits(unsorted[i]) & ~index_mask) | unsorted[i];
  };
  if (answers.ranks.empty()) {
    make_keys([ids](uint32_t other) { return static_cast<uint32_t>(ids[other].high >> 32); });
  } else {
    make_keys([ranks = answers.ranks.data()](uint32_t other) { return ranks[other]; });
  }
  kernels_.sort_lists({lists, starts, keys}, sorted);
  detail::with_simd(kernels_.simd, [&] {
    for (size_t tie = begin; (tie = next_tie(sorted, tie, end, index_mask)) < end;) {
      const uint32_t* const next = std::upper_bound(starts, starts + lists, tie);
      if (tie + 1 < *next) {
        sort_by_id({sorted + next[-1], sorted + *next}, ids, index_mask);
        answers.tie_work += work_to_sort(*next - next[-1]);
      }
      tie = *next;
    }
    for (size_t i = begin; i < end; ++i) sorted[i] &= index_mask;
  });
}

}  // namespace halo
