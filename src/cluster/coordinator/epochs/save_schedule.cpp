#include "cluster/coordinator/epochs/save_schedule.hpp"

#include <algorithm>

namespace halo {
namespace {

/// Aims to spend 5% of the time on saves.
constexpr double costs_per_interval = 20;
constexpr double shortest_interval_seconds = 10;
/// From start to start. Only saves that cost very much make it longer.
constexpr double longest_interval_seconds = 118;
/// Of the time until the next save. The rest is slack for a slow disk, and bounds the age of a saved step.
constexpr double share_for_saving = 0.4;
/// No save is taken to cost less than at this rate, since the measured cost is noisy.
constexpr double bytes_per_second = 100e6;

uint64_t next_multiple(uint64_t step, uint64_t every) {
  return every == 0 ? std::numeric_limits<uint64_t>::max() : (step / every + 1) * every;
}

}  // namespace

SaveSchedule::SaveSchedule(RunDefinition definition, uint64_t announced_step)
    : definition_(std::move(definition)), announced_step_(announced_step) {}

uint64_t SaveSchedule::next_after(uint64_t step) const {
  uint64_t next = std::min({last_step(), next_multiple(step, definition_.save_every()),
                            next_multiple(step, definition_.keep_every())});
  for (const uint64_t kept : definition_.keep_steps()) {
    if (kept > step) next = std::min(next, kept);
  }
  return announced_step_ > step ? std::min(next, announced_step_) : next;
}

void SaveSchedule::started(Duration now, double bytes_per_node) {
  since_ = now;
  cost(0, bytes_per_node);
}

double SaveSchedule::begin(Duration now, uint64_t step, double step_seconds) {
  since_ = now;
  const double until_named = static_cast<double>(next_after(step) - step) * step_seconds;
  return share_for_saving * std::min(until_named, interval_seconds());
}

void SaveSchedule::cost(double seconds, double bytes_per_node) {
  cost_seconds_ = std::max(seconds, bytes_per_node / bytes_per_second);
}

double SaveSchedule::interval_seconds() const {
  const double longest = std::max(longest_interval_seconds, 4 * cost_seconds_);
  return std::clamp(costs_per_interval * cost_seconds_, shortest_interval_seconds, longest);
}

bool SaveSchedule::is_due(Duration now, double seconds_left) const {
  // So near the end, a save would cost more than the work that it keeps safe is worth.
  if (definition_.has_save_every() || !since_ || seconds_left < 4 * cost_seconds_) return false;
  return seconds_of(now - *since_) >= interval_seconds();
}

}  // namespace halo
