#include "search/source.hpp"

#include <cmath>
#include <numbers>

#include "agents/model_call.hpp"

namespace halo {
namespace {

// See journal/kept-pairs.md for all of these.
constexpr double largest_fast_share = 0.4;
/// Anchors have not paid if they were given up, or set anew, after fewer states than these.
constexpr uint64_t states_before_giving_up = 8, states_between_sorts = 3;
constexpr uint64_t first_pause = 8, longest_pause = 512;
/// After a pause, anchors are tried again in a state that this divides.
constexpr uint64_t trial_period = 16;

/// Calls visit(first, count) for each run of neighbouring slots, counted from the page's first.
void for_each_run(const PageSlots& page, const auto& visit) {
  const auto next = [&](size_t from, uint64_t flips) -> size_t {
    for (; from < page_slots; from = from / 64 * 64 + 64) {
      if (const uint64_t bits = (page.bits[from / 64] ^ flips) >> from % 64; bits != 0)
        return from + std::countr_zero(bits);
    }
    return page_slots;
  };
  for (size_t first = 0, end = 0; (first = next(end, 0)) < page_slots;) {
    end = next(first, UINT64_MAX);
    visit(first, end - first);
  }
}

PageSlots members_in(const detail::SubpopulationSpec& spec, const PageSlots& page, const std::byte* visible,
                     size_t bytes) {
  PageSlots members{page.first};
  for_each_run(page, [&](size_t first, size_t count) {
    std::array<uint16_t, page_slots / 16> tested{};
    spec.members(visible + first * bytes, count, tested.data());
    const auto words = std::bit_cast<decltype(page.bits)>(tested);
    for (size_t from = 0, to = first / 64; to < words.size(); ++from, ++to) {
      members.bits[to] |= words[from] << first % 64;
      if (to + 1 < words.size()) members.bits[to + 1] |= words[from] >> 1 >> (63 - first % 64);
    }
  });
  return members;
}

}  // namespace

SearchSource::SearchSource(const SearchRules& rules)
    : rules_(rules), kinds_(rules.kinds.size()), members_(rules.model.world.subpopulations.size()) {}

// No other block looks across a face that lies on a wall, unless the wall is periodic.
Box SearchSource::inner_box(double width) const {
  const Domain& domain = rules_.domain;
  const Window window = rules_.window(box_, -width - 4 * domain.slack());
  Box inner{window.centre - window.half, window.centre + window.half};
  for (size_t axis = 0; axis < 3; ++axis) {
    if (!domain.is_open(box_, axis, false)) inner.low[axis] = -INFINITY;
    if (!domain.is_open(box_, axis, true)) inner.high[axis] = INFINITY;
  }
  return inner;
}

void SearchSource::note_lifetime(Kind& kind, const Shown& last, uint64_t worthwhile) const {
  kind.pause =
      state_ - last.anchored_in >= worthwhile ? 0 : std::clamp(4 * kind.pause, first_pause, longest_pause);
  kind.paused_until = state_ + kind.pause;
}

bool SearchSource::is_renewal_due(uint32_t k) const {
  const uint64_t period = rules_.renewal_periods[k].load(std::memory_order_relaxed);
  if (shown(state_, k).anchored != nullptr) return period != 0 && state_ % period == 0;
  return state_ >= kinds_[k].paused_until && state_ % std::max(period, trial_period) == 0 &&
         rules_.may_keep.load(std::memory_order_relaxed);
}

void SearchSource::begin(uint64_t state, const Box& box) {
  const bool follows = has_begun_ && state == state_ + 1;
  has_begun_ = true;
  state_ = state;
  box_ = box;
  const Box inner = inner_box(rules_.domain.radius());
  for (auto& generations : members_) generations[state % 2].reset(inner);
  for (uint32_t k = 0; k < kinds_.size(); ++k) {
    if (!rules_.kinds[k].is_seen) continue;
    Kind& kind = kinds_[k];
    Shown& shown = current(k);
    const Shown& last = kind.shown[(state + 1) % 2];
    const bool had_anchors = follows && last.anchored != nullptr, has_anchors = had_anchors && !kind.gives_up;
    if (had_anchors && !has_anchors) note_lifetime(kind, last, states_before_giving_up);
    shown.anchoring = last.anchoring;
    shown.anchored = has_anchors ? last.anchored : nullptr;
    shown.anchored_in = last.anchored_in;
    shown.fast.reset(inner);
    shown.count = 0;
    shown.end_slot = last.end_slot;
    shown.pages.clear();
    for (SlotList& list : kind.anchored) {
      if (&list != last.anchored && list.bytes() != 0) list = {};
    }
    kind.anchors = has_anchors ? Marking::Anchors::follow : Marking::Anchors::none;
    kind.has_marks = had_anchors || rules_.kinds[k].extent_tick != 0;
    if (!follows || is_renewal_due(k)) restart(k);
  }
}

void SearchSource::restart(uint32_t k, bool may_pause) {
  Kind& kind = kinds_[k];
  Shown& shown = current(k);
  if (!rules_.kinds[k].is_seen || kind.anchors == Marking::Anchors::set) return;
  // One early sort may be chance, so only a second one starts a pause.
  if (shown.anchored != nullptr && may_pause) {
    note_lifetime(kind, shown, states_between_sorts);
    if (kind.pause == first_pause) kind.paused_until = 0;
  }
  const bool anchors = rules_.kinds[k].skin != 0 && state_ >= kind.paused_until;
  kind.has_marks = true;
  kind.anchors = anchors ? Marking::Anchors::set : Marking::Anchors::none;
  shown.anchoring = anchors ? ++rules_.anchorings : 0;
  shown.anchored_in = state_;
  shown.end_slot = 0;
  SlotList& list = kind.anchored[kind.shown[(state_ + 1) % 2].anchored == kind.anchored.data() ? 1 : 0];
  list.reset(inner_box(rules_.domain.radius() + rules_.kinds[k].skin));
  if (anchors) list.expect(kind.shown[(state_ + 1) % 2].count);
  shown.anchored = anchors ? &list : nullptr;
}

void SearchSource::add(uint32_t k, const detail::Crowd& now, const void* before, const PageSlots& page) {
  const SearchRules::Kind& facts = rules_.kinds[k];
  if (!facts.is_seen || page.empty()) return;
  Kind& kind = kinds_[k];
  Shown& shown = current(k);
  shown.pages.push_back(page);
  shown.count += page.count();
  shown.end_slot = std::max(shown.end_slot, page.first + page_slots);

  const World& world = rules_.model.world;
  const Positions positions = rules_.positions(now);
  const size_t bytes = world.kinds[k].visible_bytes;
  const std::byte* const visible = now.visible + page.first * bytes;
  std::optional<ModelCall> call;
  if (facts.extent_tick != 0 || !facts.subpopulations.empty())
    call.emplace(rules_.model, world.kinds[k], state_);
  PageSlots fast = page;
  if (kind.has_marks) {
    std::array<float, page_slots> extents;
    if (facts.extent_tick != 0) {
      for_each_run(page, [&](size_t first, size_t count) {
        world.extents[k](visible + first * bytes, count, &extents[first]);
      });
    }
    Marking marking = facts.marking;
    if (before != nullptr || kind.anchors == Marking::Anchors::set) marking.anchors = kind.anchors;
    // The column is the engine's own, and a Crowd is const only for the plug-in's sake.
    const PageSlots anchored =
        rules_.kernels.set_marks(marking, page, const_cast<void*>(now.positions), before,
                                 facts.extent_tick != 0 ? extents.data() : nullptr);
    for (size_t word = 0; word < fast.bits.size(); ++word) fast.bits[word] &= ~anchored.bits[word];
    if (marking.anchors == Marking::Anchors::set)
      kind.anchored[shown.anchored - kind.anchored.data()].add(rules_.kernels, positions, anchored);
  }
  shown.fast.add(rules_.kernels, positions, fast);
  for (const uint32_t i : facts.subpopulations)
    members_[i][state_ % 2].add(rules_.kernels, positions,
                                members_in(world.subpopulations[i], page, visible, bytes));
  if (call) check_float_mode();
}

void SearchSource::end() {
  for (uint32_t k = 0; k < kinds_.size(); ++k) {
    if (const uint64_t age = state_ - current(k).anchored_in; age != 0)
      kinds_[k].turning_fast = static_cast<double>(fast(k)) / static_cast<double>(age);
    kinds_[k].gives_up =
        std::exchange(kinds_[k].is_unwanted, false) || !rules_.may_keep.load(std::memory_order_relaxed) ||
        static_cast<double>(fast(k)) > largest_fast_share * static_cast<double>(current(k).count);
  }
}

size_t SearchSource::fast(uint32_t kind) const {
  const Shown& last = shown(state_, kind);
  return last.anchored == nullptr ? 0 : last.fast.all().size();
}

size_t SearchSource::bytes() const {
  size_t total = 0;
  for (size_t i = 0; i < 2; ++i) {
    for (const Kind& kind : kinds_)
      total += kind.shown[i].fast.bytes() + kind.shown[i].pages.capacity() * sizeof(PageSlots) +
               kind.anchored[i].bytes();
    for (const auto& generations : members_) total += generations[i].bytes();
  }
  return total;
}

}  // namespace halo
