#include "step/sort_planner.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace halo {
namespace {

// What each wastes in a step, where sorting an agent and listing its pairs costs 1.
constexpr double vacant_cost = 0.4;
constexpr double unsorted_cost = 0.1;
// A sort also costs something for each table, and for the other kinds' agents, whose links and pairs change.
constexpr double table_cost = 32, other_agent_cost = 1.0 / 32;
/// Vacant slots take memory, so they should stay below this share of the agents.
constexpr double most_vacant_share = 1.0 / 8;
constexpr double longest_period = 1024;
/// The waste that a move has left counts as if it had built up over so many steps.
constexpr uint64_t steps_for_a_move = 64;
/// For so many steps after a move, the new ghosts would be taken for agents that have turned fast.
constexpr uint64_t steps_of_new_ghosts = 8;

uint64_t period_for(const SlotCounts& counts, uint64_t all_agents, uint64_t steps) {
  const auto real = [](uint64_t count) { return static_cast<double>(count); };
  const double cost = real(counts.agents) + table_cost * real(counts.tables) +
                      other_agent_cost * real(all_agents - counts.agents);
  const double vacant = real(counts.vacant);
  if (vacant > 4 * most_vacant_share * cost) return 1;
  const double waste = vacant_cost * vacant + unsorted_cost * real(counts.unsorted);
  double period = waste > 0 ? std::sqrt(2 * cost * real(steps) / waste) : INFINITY;
  if (vacant > 0) period = std::min(period, most_vacant_share * cost * real(steps) / vacant);
  if (std::isinf(period)) return 0;
  return std::bit_floor(static_cast<uint64_t>(std::clamp(period * std::sqrt(2.0), 1.0, longest_period)));
}

}  // namespace

SlotCounts& SlotCounts::operator+=(const SlotCounts& other) {
  agents += other.agents;
  vacant += other.vacant;
  unsorted += other.unsorted;
  turning_fast += other.turning_fast;
  tables += other.tables;
  return *this;
}

SortPlanner::SortPlanner(const StepRules& rules, uint64_t first_state)
    : rules_(rules), kinds_(rules.formats.size(), {{first_state}}) {}

void SortPlanner::learn(uint64_t state, std::span<const SlotCounts> counts) {
  uint64_t all_agents = 0;
  for (const SlotCounts& some : counts) all_agents += some.agents;
  for (size_t index = 0; index < counts.size(); ++index) {
    Kind& kind = kinds_[index];
    if (!moved_state_ || state > *moved_state_ + steps_of_new_ghosts)
      rules_.search.plan_renewals(index,
                                  counts[index].turning_fast / static_cast<double>(counts[index].agents + 1));
    const auto later = std::ranges::lower_bound(kind.sorts, state);
    if (later == kind.sorts.begin()) continue;
    kind.sorts.erase(kind.sorts.begin(), later - 1);
    const uint64_t steps = state - kind.sorts.front();
    if (!moved_state_ || *moved_state_ < kind.sorts.front()) {
      kind.period = kind.calm_period = period_for(counts[index], all_agents, steps);
    } else if (kind.sorts.size() > 1) {
      kind.period = kind.calm_period;  // A later sort has cleared what the move left.
    } else {
      kind.period = period_for(counts[index], all_agents, std::max(steps, steps_for_a_move));
      if (kind.calm_period != 0 && (kind.period == 0 || kind.period > kind.calm_period))
        kind.period = kind.calm_period;
    }
  }
}

SortedKinds SortPlanner::choose(const Moment& moment, bool sorts_all) {
  const uint64_t state = moment.step + 1;
  SortedKinds sorted;
  for (uint32_t index = 0; index < kinds_.size(); ++index) {
    Kind& kind = kinds_[index];
    // All of a kind may jump at once, which the counts would show too late to spare the memory.
    const bool goes_far = rules_.far_move(moment, index) != 0;
    bool is_due = !std::exchange(kind.went_far, goes_far) && goes_far;
    is_due |= kind.period != 0 && state % kind.period == 0;
    if (const uint64_t seed = rules_.testing.sort_seed; seed != 0)
      is_due = detail::philox({state, uint64_t{rules_.self} << 32 | index}, seed)[0] % (1 + seed % 8) == 0;
    sorted.push_back(sorts_all || is_due);
    if (sorted.back()) kind.sorts.push_back(state);
  }
  return sorted;
}

}  // namespace halo
