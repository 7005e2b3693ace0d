#include "cluster/coordinator/epochs/save_schedule.hpp"

#include <algorithm>
#include <cmath>

namespace halo {
namespace {

/// While nothing fails.
constexpr double costs_per_interval = 40;
constexpr double costs_per_cheap_interval = 100;
constexpr double costs_until_first_save = 25;
constexpr double shortest_calm_interval_seconds = 10;
/// Faults come in bursts, and until the next save some shards have one copy.
constexpr double most_costs_after_fault = 4;
/// However often things fail, saves take half of the time at most.
constexpr double least_costs_between_saves = 1;
constexpr double shortest_interval_seconds = 2;
/// From one saved step to the next, unless saves would then take more than half of the time.
constexpr double longest_gap_seconds = 116;
/// Of the time until the next save. The rest is slack for a slow disk, and bounds the age of a saved step.
constexpr double share_for_saving = 0.4;
/// So that a run which has begun to fail after a long calm is soon treated as one that fails.
constexpr int faults_remembered = 4;
/// No save is taken to cost less than this share of its forecast, since the measured cost is noisy.
constexpr double least_share_of_forecast = 0.5;
/// The last step is saved anyway, so a save that is due is left out if that comes within this share of an
/// interval.
constexpr double share_left_to_end = 0.5;

uint64_t next_multiple(uint64_t step, uint64_t every) {
  return every == 0 ? std::numeric_limits<uint64_t>::max() : (step / every + 1) * every;
}

/// The clock of RunMetadata::fault_times. It does not go back when an unannounced checkpoint is lost.
double stored_seconds(const RunMetadata& run, const CostSums& unannounced) {
  return std::max(run.costs().seconds().total() + unannounced.seconds().total(),
                  run.fault_times().empty() ? 0 : *run.fault_times().rbegin());
}

}  // namespace

FaultRate FaultRate::of(const RunMetadata& run, const CostSums& unannounced) {
  const auto& times = run.fault_times();
  if (times.empty()) return {};
  const double now = stored_seconds(run, unannounced);
  const double since = times.size() > faults_remembered ? times[0] : 0;
  return {std::min(times.size(), faults_remembered), now - since, *times.rbegin() == now};
}

void note_fault(RunMetadata& run, const CostSums& unannounced) {
  auto& times = *run.mutable_fault_times();
  times.Add(stored_seconds(run, unannounced));
  if (times.size() > faults_remembered + 1) times.erase(times.begin());
}

SaveSchedule::SaveSchedule(RunDefinition definition, uint64_t announced_step, FaultRate faults,
                           double share_of_forecast)
    : definition_(std::move(definition)),
      announced_step_(announced_step),
      faults_(faults),
      share_of_forecast_(share_of_forecast) {}

uint64_t SaveSchedule::next_after(uint64_t step) const {
  uint64_t next = std::min({last_step(), next_multiple(step, definition_.save_every()),
                            next_multiple(step, definition_.keep_every())});
  for (const uint64_t kept : definition_.keep_steps()) {
    if (kept > step) next = std::min(next, kept);
  }
  return announced_step_ > step ? std::min(next, announced_step_) : next;
}

void SaveSchedule::reached(Duration now, double forecast_seconds) {
  forecast_seconds_ = forecast_seconds;
  if (!started_) started_ = last_begin_ = last_end_ = now - since_earlier_save_;
}

double SaveSchedule::begin(Duration now, uint64_t step, double step_seconds) {
  const double until_named = static_cast<double>(next_after(step) - step) * step_seconds;
  const double interval = interval_seconds(now);
  // Until a save has ended a fault loses it, and pacing makes it no cheaper.
  const double seconds =
      interval < calm_interval_seconds() ? 0 : share_for_saving * std::min(until_named, interval);
  last_begin_ = now;
  saved_cost_seconds_ = cost_seconds();
  saved_forecast_seconds_ = forecast_seconds_;
  return seconds;
}

void SaveSchedule::ended(Duration now, double cost_seconds) {
  last_end_ = now;
  faults_.is_fresh = false;
  saved_cost_seconds_ = std::max(cost_seconds, least_share_of_forecast * saved_forecast_seconds_);
  if (saved_forecast_seconds_ > 0) share_of_forecast_ = saved_cost_seconds_ / saved_forecast_seconds_;
  has_saved_ = true;
}

/// Of a save that would begin now.
double SaveSchedule::cost_seconds() const {
  // A cost above the forecast may have been that of a node which has gone.
  if (!has_saved_) return std::min(share_of_forecast_, 1.0) * forecast_seconds_;
  return saved_cost_seconds_ + std::max(0.0, forecast_seconds_ - saved_forecast_seconds_);
}

/// From the beginning of one save to that of the next, while nothing fails.
double SaveSchedule::calm_interval_seconds() const {
  const double cost = cost_seconds();
  return std::clamp((has_saved_ ? costs_per_interval : costs_until_first_save) * cost,
                    shortest_calm_interval_seconds, std::max(longest_gap_seconds, 2 * cost));
}

double SaveSchedule::interval_seconds(Duration now) const {
  if (faults_.faults == 0) return calm_interval_seconds();
  const double cost = cost_seconds();
  const double between_faults = (faults_.seconds + seconds_of(now - started_.value_or(now))) / faults_.faults;
  double best = std::sqrt(2 * cost * between_faults);
  if (faults_.is_fresh) best = std::min(best, most_costs_after_fault * cost);
  const double least = (least_costs_between_saves + (has_saved_ ? 1 : 0)) * cost;
  return std::min(calm_interval_seconds(), std::max({best, least, shortest_interval_seconds}));
}

bool SaveSchedule::can_wait_for_end(Duration now, double seconds_left) const {
  const double cost = cost_seconds();
  // So near the end, a save would cost more than the work that it keeps safe is worth.
  if (seconds_left < 2 * cost) return true;
  return seconds_left < std::max(4 * cost, share_left_to_end * interval_seconds(now)) &&
         seconds_of(now - last_end_) + seconds_left + cost < longest_gap_seconds;
}

bool SaveSchedule::may_announce(Duration now) const {
  return seconds_of(now - last_begin_) >= shortest_calm_interval_seconds;
}

bool SaveSchedule::is_cheap(Duration now, double seconds_left) const {
  return started_ && !can_wait_for_end(now, seconds_left) &&
         seconds_of(now - last_begin_) >=
             std::max(shortest_calm_interval_seconds, costs_per_cheap_interval * cost_seconds());
}

bool SaveSchedule::is_due(Duration now, double seconds_left) const {
  if ((definition_.has_save_every() && faults_.faults == 0) || !started_ ||
      can_wait_for_end(now, seconds_left))
    return false;
  const double interval = interval_seconds(now), since_begin = seconds_of(now - last_begin_);
  if (since_begin >= interval) return true;
  // A save is of use only once it has ended. It will take a little longer than the last, or all that it may.
  const double takes = std::max(1.1 * seconds_of(last_end_ - last_begin_), share_for_saving * interval);
  return since_begin >= 2 * cost_seconds() && seconds_of(now - last_end_) + takes >= longest_gap_seconds;
}

}  // namespace halo
