#include "step/neighbour_lists.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

namespace halo {
namespace {

constexpr size_t questions_remembered = 8;
constexpr double longest_gap = 32;
/// What an agent's search costs, alone and in a stretch, in units of what each of its entries costs.
constexpr double cost_alone = 13, cost_in_stretch = 2;
constexpr int id_bits = 24;
constexpr size_t shortest_ranked_list = 7, longest_ranked_list = 32;
static_assert(sizeof(detail::Sighting) == sizeof(Lanes));

}  // namespace

void NeighbourLists::begin(uint32_t kind) {
  asking_kind_ = kind;
  first_turn_ = std::exchange(end_turn_, end_turn_ + surroundings_.own(kind));
}

std::span<const detail::Sighting> NeighbourLists::of(size_t agent, uint32_t kind, double range) {
  const uint64_t turn = first_turn_ + agent;
  Answers& answers = answers_to({asking_kind_, kind, range}, turn);
  if (const uint64_t gap = turn - std::exchange(answers.last_turn, turn); gap != 0) {
    answers.mean_gap += (std::min(static_cast<double>(gap), longest_gap) - answers.mean_gap) / 16;
  }
  if (turn >= answers.end_turn) answer(answers, agent);
  const uint32_t* const start = answers.starts.data() + (turn - answers.first_turn);
  return {answers.sightings.data() + start[0], start[1] - start[0]};
}

NeighbourLists::Answers& NeighbourLists::answers_to(const Question& question, uint64_t turn) {
  for (Answers& answers : answers_) {
    if (answers.question == question) return answers;
  }
  const auto oldest = std::ranges::min_element(answers_, {}, &Answers::last_turn);
  const bool reuse = answers_.size() >= questions_remembered && oldest->last_turn != turn;
  Answers& answers = reuse ? *oldest : answers_.emplace_back();
  answers.question = question;
  answers.mean_gap = longest_gap;
  answers.end_turn = 0;
  return answers;
}

void NeighbourLists::answer(Answers& answers, size_t first) {
  const uint64_t turn = first_turn_ + first;
  const bool stretch =
      answers.mean_gap * (cost_in_stretch + answers.entries_each) < cost_alone + answers.entries_each;
  const size_t wanted = stretch ? std::min(longest_stretch, end_turn_ - turn) : 1;
  const Surroundings::Gathered& others = surroundings_.gathered(answers.question.kind);
  const size_t askers = search(answers.question, others.ids.data(), first, wanted);
  if (entries_.size() >= shortest_ranked_list) {
    const bool ranked = askers == 1 && entries_.size() <= longest_ranked_list;
    ranked ? detail::with_simd(kernels_.simd, [&] { rank(); }) : count_out(askers);
  }
  finish_sorting(others.ids.data());
  detail::with_simd(kernels_.simd, [&] { sight(others.points.data(), first, askers, answers); });
  answers.entries_each = static_cast<double>(entries_.size()) / static_cast<double>(askers);
  answers.first_turn = turn;
  answers.end_turn = turn + askers;
}

// Makes the entries. Returns for how many agents: fewer than `count` if they would leave the cache.
size_t NeighbourLists::search(const Question& question, const Id* ids, size_t first, size_t count) {
  constexpr size_t enough = 2048;
  static constexpr auto counting = [] {
    std::array<uint32_t, longest_stretch + CellView::overrun> numbers{};
    std::iota(numbers.begin(), numbers.end(), 0);
    return numbers;
  }();
  std::array<uint32_t, counting.size()> cells, codes;
  const CellIndex& index = surroundings_.index(question.kind, question.range);
  index.locate({surroundings_.own_points(asking_kind_) + first, count}, count, cells.data(), codes.data());
  seeker_.resize(index.room_to_search(enough));
  found_.resize(seeker_.size());
  Candidates room{seeker_.data(), found_.data()};
  const size_t askers =
      kernels_.search_across(index.view(question.range + domain_.slack()),
                             {cells.data(), codes.data(), counting.data(), count}, 0, enough, room);
  entries_.resize(room.count);
  Entry* entry = entries_.data();
  const size_t first_itself = question.kind == asking_kind_ ? first : UINT32_MAX;
  for (size_t i = 0, pairs = room.count; i < pairs; ++i) {
    const uint32_t asker = room.seeker[i], other = room.found[i];
    entry->key = asker << id_bits | ids[other].high >> (64 - id_bits);
    entry->other = other;
    entry += other != first_itself + asker ? 1 : 0;
  }
  entries_.resize(entry - entries_.data());
  return askers;
}

// One short list is sorted without a branch, by counting for each entry those before it.
void NeighbourLists::rank() {
  const size_t count = entries_.size();
  std::array<Entry, longest_ranked_list> unsorted;
  std::array<int32_t, longest_ranked_list> keys{}, places{};
  for (size_t i = 0; i < count; ++i) {
    unsorted[i] = entries_[i];
    keys[i] = static_cast<int32_t>(entries_[i].key * longest_ranked_list + i);  // no two are equal
  }
  for (size_t i = 0; i < count; ++i) {
    for (size_t other = 0; other < keys.size(); ++other) places[other] += keys[i] < keys[other] ? 1 : 0;
  }
  for (size_t i = 0; i < count; ++i) entries_[places[i]] = unsorted[i];
}

// Two passes of a radix sort, which leave few entries out of order.
void NeighbourLists::count_out(size_t askers) {
  const int bucket_bits = std::min<int>(std::bit_width(4 * entries_.size()), 9);
  const uint32_t last_bucket = (1U << bucket_bits) - 1;
  const auto bucket = [=](Entry entry) { return entry.key >> (id_bits - bucket_bits) & last_bucket; };
  buckets_.assign(last_bucket + 1, 0);
  places_.assign(askers, 0);
  uint32_t* const buckets = buckets_.data();
  uint32_t* const places = places_.data();
  for (const Entry entry : entries_) {
    ++buckets[bucket(entry)];
    ++places[entry.key >> id_bits];
  }
  kernels_.sum_before(buckets_);
  kernels_.sum_before(places_);
  by_id_.resize(entries_.size());
  for (const Entry entry : entries_) by_id_[buckets[bucket(entry)]++] = entry;
  for (const Entry entry : by_id_) entries_[places[entry.key >> id_bits]++] = entry;
}

// The ids that the engine makes are random, so few share a bucket. Imported ones may all do so.
void NeighbourLists::finish_sorting(const Id* ids) {
  const auto before = [ids](Entry a, Entry b) {
    return a.key != b.key ? a.key < b.key : ids[a.other] < ids[b.other];
  };
  Entry* const entries = entries_.data();
  const size_t count = entries_.size();
  size_t swaps = 0;
  for (size_t next = 1; next < count; ++next) {
    if (entries[next - 1].key < entries[next].key) [[likely]]
      continue;
    for (size_t at = next; at > 0 && before(entries[at], entries[at - 1]); --at, ++swaps)
      std::swap(entries[at], entries[at - 1]);
    if (swaps > 4 * count) return std::sort(entries, entries + count, before);
  }
}

// Makes the exact test, and writes the lists.
void NeighbourLists::sight(const Point* others, size_t first, size_t askers, Answers& answers) const {
  const Point* const selves = surroundings_.own_points(asking_kind_) + first;
  const Vec3 period = domain_.period();
  const double half_period = 0.5 * std::min({period.x, period.y, period.z});
  const double range = answers.question.range;
  answers.sightings.resize(entries_.size());
  answers.starts.assign(askers + 1, 0);
  detail::Sighting* const sightings = answers.sightings.data();
  uint32_t* const ends = answers.starts.data() + 1;
  size_t kept = 0;
  for (const Entry entry : entries_) {
    const size_t asker = entry.key >> id_bits;
    Lanes from, offset;
    std::memcpy(&from, selves + asker, sizeof from);
    std::memcpy(&offset, others + entry.other, sizeof offset);
    offset -= from;
    const Lanes squares = offset * offset;
    double squared = squares[0] + squares[1] + squares[2];
    std::memcpy(static_cast<void*>(sightings + kept), &offset, sizeof offset);
    if (squared >= half_period * half_period) [[unlikely]] {
      const Vec3 nearest = nearest_image(sightings[kept].offset, period);
      note(sightings[kept], nearest, entry.other);
      squared = dot(nearest, nearest);
    }
    sightings[kept].index = entry.other;
    kept += squared < range * range ? 1 : 0;
    ends[asker] = kept;
  }
  for (size_t asker = 1; asker < askers; ++asker) ends[asker] = std::max(ends[asker], ends[asker - 1]);
}

}  // namespace halo
