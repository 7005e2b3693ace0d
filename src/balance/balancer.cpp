#include "balance/balancer.hpp"

#include <algorithm>
#include <cmath>

#include "balance/cuts.hpp"
#include "space/layout_path.hpp"

namespace halo {
namespace {

// journal/moves.md has the figures behind these.

/// The memory of the running mean. Slack absorbs shorter spells, and a move would not be repaid in them.
constexpr double smoothing_steps = 32;
/// The running mean is never farther than this from the last survey. No machine's noise is so large.
constexpr double largest_noise = 0.35;
/// A node sheds work once it is this far above the mean, and asks for some when three times as far below.
constexpr double dead_band = 0.05;
/// Or this many times the median node's surprise in a survey, if that is more.
constexpr double band_for_noise = 1.5;
/// Of a node's core, to send a byte of an agent or to take one in.
constexpr double seconds_per_byte = 5e-9;
/// The share of a step that a move may take, besides the time that imbalance wastes anyway.
constexpr double share_for_moves = 0.1;
/// No node is planned a smaller relative time, so that its region stays a box worth the name.
constexpr double least_time = 0.01;
/// Of its memory, by the forecast: a node that is fuller sheds whatever that costs.
constexpr double crowded_fill = comfortable_fill + 0.02;
/// Of any place's bytes, in a forecast.
constexpr double largest_growth = 4;
/// A move must be repaid within so many steps.
constexpr uint64_t longest_payback = 2000;

}  // namespace

Balancer::Balancer(std::vector<Capacity> nodes) : nodes_(std::move(nodes)), smoothed_(nodes_.size(), 1) {}

double Balancer::all_power() const {
  double power = 0;
  for (const Capacity& node : nodes_) power += node.power();
  return power;
}

double Balancer::all_memory() const {
  double bytes = 0;
  for (const Capacity& node : nodes_) bytes += static_cast<double>(node.memory_bytes);
  return bytes;
}

double Balancer::mean_of(const std::vector<double>& times) const {
  double sum = 0;
  for (size_t node = 0; node < nodes_.size(); ++node) sum += times[node] * nodes_[node].power();
  return sum / all_power();
}

double Balancer::fullest(const std::vector<Load>& held) const {
  double most = 0;
  for (size_t node = 0; node < nodes_.size(); ++node)
    most = std::max(most, held[node].bytes / static_cast<double>(nodes_[node].memory_bytes));
  return most;
}

std::vector<double> Balancer::relative_times(const std::vector<Load>& held) const {
  const double even = total(held, &Load::work) / all_power();
  std::vector<double> times;
  for (size_t node = 0; node < nodes_.size(); ++node)
    times.push_back(even > 0 ? held[node].work / nodes_[node].power() / even : 1);
  return times;
}

/// Counts of agents have no noise, so what they explain need not wait for the running mean.
void Balancer::follow_growth(const std::vector<Load>& before, const std::vector<Load>& held) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (before[node].agents > 0)
      smoothed_[node] *= std::clamp(held[node].agents / before[node].agents, 0.5, 2.0);
  }
  for (const double mean = mean_of(smoothed_); double& time : smoothed_) time /= mean;
}

Loads Balancer::with_bytes_to_come(const Layout& layout, const Survey& survey) const {
  Loads loads = survey.loads;
  const Loads before = loads_in(layout, loads, last_loads_), now = loads_in(layout, loads, loads);
  const double surveys = 3 + static_cast<double>(survey.lead_steps) / static_cast<double>(survey.steps);
  for (size_t index = 0; index < loads.size(); ++index) {
    if (before[index].agents > 0)
      loads[index].bytes *=
          std::clamp(std::pow(now[index].agents / before[index].agents, surveys), 1.0, largest_growth);
  }
  // Room for more growth than the cluster has room for would be taken from bytes that are really there.
  const double bytes = total(survey.loads, &Load::bytes), growth = total(loads, &Load::bytes) - bytes;
  const double room = std::max(0.0, comfortable_fill * all_memory() - bytes);
  for (size_t index = 0; index < loads.size() && growth > room; ++index)
    loads[index].bytes = std::lerp(survey.loads[index].bytes, loads[index].bytes, room / growth);
  return loads;
}

void Balancer::smooth(const std::vector<double>& times, uint64_t steps) {
  const double weight = 1 - std::exp(-static_cast<double>(steps) / smoothing_steps);
  std::vector<double> surprises;
  for (size_t node = 0; node < nodes_.size(); ++node)
    surprises.push_back(std::abs(times[node] - smoothed_[node]));
  std::ranges::sort(surprises);
  noise_ = std::lerp(noise_, std::min(surprises[surprises.size() / 2], largest_noise / 2), weight);

  for (size_t node = 0; node < nodes_.size(); ++node) {
    smoothed_[node] = std::clamp(std::lerp(smoothed_[node], times[node], weight), times[node] - largest_noise,
                                 times[node] + largest_noise);
  }
  for (const double mean = mean_of(smoothed_); double& time : smoothed_) time += 1 - mean;
}

std::vector<double> Balancer::corrections() const {
  std::vector<double> change(nodes_.size());
  double surplus = 0;
  const double band = std::max(dead_band, band_for_noise * noise_);
  for (size_t node = 0; node < nodes_.size(); ++node) {
    const double off = smoothed_[node] - 1;
    if (off > band || off < -3 * band) change[node] = std::copysign(band / 2, off) - off;
    surplus -= change[node] * nodes_[node].power();
  }
  // What that leaves over, or lacks, is shared by those on the other side of the mean.
  const auto room = [&](size_t node) {
    return std::max(0.0, std::copysign(1, surplus) * (1 - smoothed_[node] - change[node]));
  };
  double all_room = 0;
  for (size_t node = 0; node < nodes_.size(); ++node) all_room += room(node) * nodes_[node].power();
  for (size_t node = 0; node < nodes_.size() && all_room > 0; ++node)
    change[node] += surplus * room(node) / all_room;
  return change;
}

/// Gives each node that has no region a sliver of a busy one, from which it can grow.
Layout Balancer::seat(const Layout& planned, const Loads& loads, const std::vector<double>& times) const {
  constexpr double sliver = 1e-4;
  Claims claims(planned.tree.branches().size());
  std::vector<Claim> newcomers;
  const std::vector<Box> regions = planned.regions();
  for (size_t index = 0; index < claims.size(); ++index) {
    const NodeIndex node = planned.tree[index].value;
    if (planned.tree[index].leaf())
      claims[index] = {{node, (times[node] + sliver) * nodes_[node].power(), INFINITY}};
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (regions[node].empty()) newcomers.push_back({node, sliver, INFINITY});
  }
  seat_newcomers(planned.tree, loads, newcomers, claims);
  return shift_cuts(planned.tree, planned.nodes, claims, loads);
}

Claims Balancer::claims_for(const Layout& planned, std::vector<double> wanted,
                            const std::vector<double>& times, const std::vector<Load>& to_hold) const {
  const auto most_bytes = [&](size_t node) {
    return comfortable_fill * static_cast<double>(nodes_[node].memory_bytes);
  };
  // What a node has no memory for is shared by all. Left to the cuts, it would fall to the nodes beside it.
  for (int round = 0; round < 8; ++round) {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (to_hold[node].bytes > 0)
        wanted[node] = std::min(wanted[node], times[node] * most_bytes(node) / to_hold[node].bytes);
      wanted[node] = std::max(wanted[node], least_time);
    }
    for (const double mean = mean_of(wanted); double& time : wanted) time /= mean;
  }
  Claims claims(planned.tree.branches().size());
  for (size_t index = 0; index < claims.size(); ++index) {
    const NodeIndex node = planned.tree[index].value;
    if (planned.tree[index].leaf())
      claims[index] = {{node, wanted[node] * nodes_[node].power(), most_bytes(node)}};
  }
  return claims;
}

Advice Balancer::advise(const Layout& planned, const Survey& survey, bool may_move) {
  const std::vector<Load> held = loads_by_node(planned, survey.loads);
  const std::vector<double> times = relative_times(held);
  follow_growth(loads_by_node(planned, last_loads_), held);
  smooth(times, survey.steps);
  const Loads coming = with_bytes_to_come(planned, survey);
  const std::vector<Load> to_hold = loads_by_node(planned, coming);
  last_loads_ = survey.loads;

  const bool crowded = fullest(to_hold) > crowded_fill;
  const double all_bytes = total(held, &Load::bytes);
  if (all_bytes > all_memory())
    return {.bytes_needed = static_cast<uint64_t>(std::min(all_bytes / comfortable_fill, 0x1p63))};
  const std::vector<double> change = corrections();
  if (!may_move || (!crowded && std::ranges::all_of(change, [](double part) { return part == 0; })))
    return {};
  if (std::ranges::any_of(held, [](const Load& load) { return load.box.empty(); })) {
    Layout seated = seat(planned, survey.loads, times);
    if (!same_shape(planned, seated)) return {std::move(seated)};
  }

  std::vector<double> wanted = times;
  for (size_t node = 0; node < wanted.size(); ++node) wanted[node] += change[node];
  const Layout target =
      shift_cuts(planned.tree, planned.nodes, claims_for(planned, wanted, times, to_hold), coming);
  if (!same_shape(planned, target)) return {};

  const auto expected = [&](const Layout& layout) {
    std::vector<double> after = relative_times(loads_by_node(layout, survey.loads));
    for (size_t node = 0; node < after.size(); ++node) after[node] += smoothed_[node] - times[node];
    return after;
  };
  const double step_seconds = total(held, &Load::work) / all_power();
  const double slowest = std::ranges::max(smoothed_);
  const double gain = slowest - std::ranges::max(expected(target));
  const double move_seconds = seconds_per_byte * most_bytes_moved(planned, target, survey.loads);
  const auto payback = static_cast<double>(std::min(survey.steps_left, longest_payback));
  if (move_seconds == 0 || (!crowded && gain * step_seconds * payback <= move_seconds)) return {};

  const double steps = std::ceil(move_seconds / (step_seconds * (share_for_moves + slowest - 1)));
  const auto most_steps = static_cast<double>(survey.steps);
  Advice advice{target, survey.steps};
  if (steps < most_steps) advice.steps = static_cast<uint64_t>(std::max(steps, 1.0));
  if (steps > most_steps && !crowded) advice.layout = between(planned, target, most_steps / steps);
  // Half way between two layouts that fit may be one that does not.
  const auto fill_at = [&](double share) {
    return fullest(loads_by_node(between(planned, *advice.layout, share), coming));
  };
  const double peak = std::max(fill_at(0.5), fill_at(1));
  if (!crowded && peak > crowded_fill) return {};
  if (crowded && peak > std::max({1.0, fullest(to_hold), fill_at(1)})) advice.steps = 1;
  smoothed_ = expected(*advice.layout);
  return advice;
}

}  // namespace halo
