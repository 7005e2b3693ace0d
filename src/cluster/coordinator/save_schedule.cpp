#include "cluster/coordinator/save_schedule.hpp"

#include <algorithm>

namespace halo {
namespace {

/// A save costs at most the time that it takes, so this keeps its share of the run at 5% or less.
constexpr double intervals_per_save = 20;
constexpr double shortest_interval_seconds = 10;
/// From the end of one save to the start of the next. Only saves that take very long make it longer.
constexpr double longest_interval_seconds = 100;
/// For the first guess.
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
  saved(now, bytes_per_node / bytes_per_second);
}

void SaveSchedule::saved(Duration now, double seconds) {
  since_ = now;
  save_seconds_ = seconds;
}

bool SaveSchedule::is_due(Duration now, double seconds_left) const {
  // A save that is still under way at the end would hold up the last one.
  if (definition_.has_save_every() || !since_ || seconds_left < 2 * save_seconds_) return false;
  const double longest = std::max(longest_interval_seconds, 2 * save_seconds_);
  return seconds_of(now - *since_) >=
         std::clamp(intervals_per_save * save_seconds_, shortest_interval_seconds, longest);
}

}  // namespace halo
