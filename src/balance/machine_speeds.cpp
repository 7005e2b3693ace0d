#include "balance/machine_speeds.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace halo {
namespace {

// journal/calm-balancer.md has the figures behind these.

constexpr double memory_steps = 400;
/// A machine is sized for a slowness this many standard deviations over its mean.
constexpr double margin_deviations = 0.7;
/// The mean is never farther from the last load report than so many times the machine's noise, so a steady
/// machine that changes for good is soon believed. One with too much work holds up all, and one with too
/// little only idles.
constexpr double lag_when_slower = 5, lag_when_faster = 12;
/// Until spells have been seen whole, they are taken to be this long. The more they exceed the change from
/// one load report to the next, the longer they are, up to a limit.
constexpr double guessed_spell_steps = 12, steps_for_depth = 6, longest_spell_steps = 200;
/// A difference is put down to chance within so many of its standard errors, roughly estimated.
constexpr double errors_by_chance = 4;
/// Where most machines differ by more than so many errors, small differences are real too. It takes more
/// while fewer steps than these are remembered.
constexpr double errors_that_tell = 0.4, steps_of_doubt = 500;
/// A few machines that are much faster than the rest may only have their hosts to themselves for a while.
/// Their extra speed adds little, and would hold up all once it ends.
constexpr double highest_usual_speed = 1.2, most_speed_given_up = 0.08;

double median(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

/// Lowers the highest speeds, which are in units of the usual machine's, to one level.
void cap_outliers(std::vector<double>& speeds) {
  std::vector<double> sorted = speeds;
  std::ranges::sort(sorted, std::greater());
  double kept = -most_speed_given_up * std::reduce(sorted.begin(), sorted.end()), cap = 0;
  for (size_t count = 1; count <= sorted.size(); ++count) {
    kept += sorted[count - 1];
    cap = std::max(cap, kept / static_cast<double>(count));
  }
  for (double& speed : speeds) speed = std::min(speed, std::max(cap, highest_usual_speed));
}

}  // namespace

void MachineSpeeds::Machine::rescale(double unit) {
  mean /= unit;
  variance /= unit * unit;
  if (last) *last /= unit;
}

MachineSpeeds::Machine MachineSpeeds::usual_of(std::span<const Machine> machines) {
  std::vector<double> means, variances;
  for (const Machine& machine : machines) {
    means.push_back(machine.mean);
    variances.push_back(machine.variance);
  }
  return machines.empty()
             ? Machine()
             : Machine{.mean = median(std::move(means)), .variance = median(std::move(variances))};
}

MachineSpeeds::MachineSpeeds(std::span<const Capacity> nodes) {
  for (const Capacity& node : nodes) machines_.push_back({.mean = 1 / node.speed});
}

MachineSpeeds::MachineSpeeds(Measurements measurements)
    : machines_(std::move(measurements.machines)),
      seconds_(measurements.seconds),
      steps_(measurements.steps),
      inherited_seconds_(measurements.seconds),
      noise_(measurements.noise),
      load_reports_(measurements.load_reports),
      spread_(measurements.spread) {}

// Steps count by their length, so the quick first steps of a growing tissue are soon forgotten.
double MachineSpeeds::weight_of(const Period& period) const {
  const double seconds = period.trust * period.steps * period.step_seconds;
  const double remembered =
      std::min(seconds_, std::max(memory_steps * period.step_seconds, inherited_seconds_));
  return seconds > 0 ? seconds / (remembered + seconds) : 0;
}

void MachineSpeeds::note(std::span<const std::optional<double>> slowness, const Period& period) {
  const double weight = weight_of(period);
  if (weight == 0) return;
  steps_ = period.trust * period.steps / weight;
  seconds_ = steps_ * period.step_seconds;
  if (inherited_seconds_ > 0) steps_ = std::min(steps_, memory_steps);
  inherited_seconds_ = std::max(0.0, inherited_seconds_ - period.steps * period.step_seconds);
  const double median_before = median(usual_slowness());
  std::vector<double> changes, spreads;
  for (size_t node = 0; node < machines_.size(); ++node) {
    Machine& machine = machines_[node];
    if (!slowness[node]) continue;
    const double now = *slowness[node];
    // In the first load report, all differences between the machines may be noise.
    changes.push_back(std::abs(std::log(now / std::exchange(machine.last, now).value_or(machine.mean))));
    machine.noise = std::lerp(machine.noise, changes.back(), 0.1);
    const double noise = std::max({machine.noise, noise_, spread_});
    machine.mean = std::clamp(machine.mean, now * std::exp(-lag_when_slower * noise),
                              now * std::exp(lag_when_faster * noise));
    const double off = now - machine.mean;
    machine.mean += weight * off;
    machine.variance = (1 - weight) * (machine.variance + weight * off * off);
    if (weight == 1) machine = {.mean = now, .last = now};
    spreads.push_back(std::sqrt(machine.variance) / machine.mean);
  }
  if (changes.empty()) return;
  // Each report is measured against these means, and stops only ever add time, so they would rise without
  // end.
  const double drift = weight == 1 ? 1 : median(usual_slowness()) / median_before;
  for (size_t node = 0; node < machines_.size(); ++node) {
    if (slowness[node]) machines_[node].rescale(drift);
  }
  spread_ = median(std::move(spreads));
  noise_ = std::lerp(noise_, median(std::move(changes)), std::max(0.1, 1 / ++load_reports_));
}

std::vector<double> MachineSpeeds::usual_slowness() const {
  std::vector<double> means;
  for (const Machine& machine : machines_) means.push_back(machine.mean);
  return means;
}

double MachineSpeeds::chance() const {
  const auto error = [&](double depth, double spell_steps) {
    return depth * std::sqrt(spell_steps / (spell_steps + steps_ + 1));
  };
  const double seen_steps =
      std::min(steps_for_depth * std::pow(spread_ / (noise_ + 1e-9), 2), longest_spell_steps);
  return std::max(error(noise_, guessed_spell_steps), error(spread_, seen_steps));
}

std::vector<double> MachineSpeeds::reliable_speeds() const {
  std::vector<double> logs, speeds;
  for (const Machine& machine : machines_)
    logs.push_back(std::log(machine.mean + margin_deviations * std::sqrt(machine.variance)));
  const double usual = median(logs), error = chance();
  std::vector<double> offsets;
  for (const double log : logs) offsets.push_back(std::abs(log - usual));
  const double telling = errors_that_tell * (1 + steps_of_doubt / (steps_ + 1)) * error;
  const double doubt = std::min(1.0, telling / (median(std::move(offsets)) + 1e-9));
  const double limit = errors_by_chance * error * doubt * doubt;
  for (const double log : logs) {
    const double off = log - usual;
    speeds.push_back(std::exp(-usual - (std::abs(off) > limit ? off - limit * limit / off : 0)));
  }
  cap_outliers(speeds);
  return speeds;
}

}  // namespace halo
