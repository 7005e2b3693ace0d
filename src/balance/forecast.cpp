#include "balance/forecast.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace halo {
namespace {

constexpr double first_noise = 0.08;   // of one survey's times, until it has been measured
constexpr double noise_steps = 60;     // surveys closer together than this largely repeat each other's noise
constexpr double first_spread = 0.15;  // of the cost of an agent from node to node, before any is known
constexpr double least_noise = 0.005;
constexpr double drift_variance = 4e-6;       // of a node's time in one step, with no cause that counts show
constexpr double moved_error = 0.1;           // of the expected cost of space that changed hands
constexpr double change_error = 0.7;          // of the expected cost of agents that came or went
constexpr double great_surprise = 8;          // in standard deviations
constexpr double passing_trust = 0.5;         // in the work's trend, if the population as a whole has none
constexpr uint64_t settling_steps = 150;      // without change, after which the agents count as settled
constexpr double quiet_noise = 0.03;          // of a machine with its core to itself
constexpr double margin_steps = 1500;         // in which a margin fades
constexpr double most_restless_doubt = 0.08;  // more would hide a node that takes twice as long
constexpr double widest_margin = 0.7;
constexpr double few_agents = 50;    // fewer say little about growth
constexpr double most_growth = 1.4;  // no forecast multiplies agents by more than e to this

double square(double value) { return value * value; }

double median(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return 0.5 * (values[(values.size() - 1) / 2] + values[values.size() / 2]);
}

double mean_growth(const Loads& loads) {
  double sum = 0;
  for (const Load& load : loads) sum += load.growth * load.agents;
  return sum / (total(loads, &Load::agents) + 1);
}

/// 1 if all loads grow or all shrink, and 0 if as many do the one as the other.
double agreement(const Loads& loads) {
  double net = 0, gross = 0;
  for (const Load& load : loads) {
    net += load.agents * load.growth * std::abs(load.growth);
    gross += load.agents * square(load.growth);
  }
  return gross > 0 ? std::abs(net) / gross : 0;
}

}  // namespace

Forecast::Forecast(std::vector<Capacity> nodes)
    : nodes_(std::move(nodes)),
      dependable_nodes_(nodes_),
      beliefs_(nodes_.size(), {.time_variance = square(first_spread)}),
      noise_variance_(square(first_noise)) {}

void Forecast::observe(const Layout& layout, bool moved, uint64_t step,
                       std::span<const LoadSummary> summaries) {
  watch_counts(moved, step, summaries);
  Loads measured;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    for (const Patch& patch : summaries[node].patches) {
      measured.push_back({patch.box, patch.seconds * nodes_[node].speed, patch.bytes, patch.agents, 0, node});
    }
  }
  std::vector<Loads> leaves = loads_by_leaf(layout.tree, measured);
  const double steps = static_cast<double>(std::max(step, step_ + 1) - step_);
  const std::vector<Comparison> comparisons = compare(layout, moved, steps, leaves);

  // What slows all nodes alike is no reason to move, so surprises are taken from their median.
  std::vector<double> surprises;
  for (const Comparison& node : comparisons) {
    if (node.telling()) surprises.push_back(node.surprise());
  }
  const double common = median(surprises);
  if (!moved && !loads_.empty()) learn_noise(comparisons, common);
  std::vector<double> factors(nodes_.size(), 1);
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const Comparison& comparison = comparisons[node];
    if (comparison.telling()) {
      factors[node] = weigh(node, comparison, comparison.surprise() - common, steps);
    } else {
      beliefs_[node].time_variance = square(first_spread);
    }
  }

  loads_.clear();
  for (const Loads& leaf : leaves) loads_.insert(loads_.end(), leaf.begin(), leaf.end());
  for (Load& load : loads_) load.work *= factors[load.owner];
  step_ = step;
}

/// Also gives the new loads their growth.
std::vector<Forecast::Comparison> Forecast::compare(const Layout& layout, bool moved, double steps,
                                                    std::vector<Loads>& leaves) const {
  const std::vector<Loads> before = loads_by_leaf(layout.tree, loads_);
  std::vector<Comparison> comparisons(nodes_.size());
  for (BoxTree::Index leaf = 0; leaf < leaves.size(); ++leaf) {
    const NodeIndex owner = layout.tree[leaf].value;
    const double grown = loads_.empty() ? 0
                                        : std::log((total(leaves[leaf], &Load::agents) + few_agents) /
                                                   (total(before[leaf], &Load::agents) + few_agents));
    // After a move the earlier count is only an estimate, and a poor guide over a few steps.
    const double growth =
        std::lerp(mean_growth(before[leaf]), grown / steps, steps / (steps + (moved ? 200 : 3)));
    for (Load& load : leaves[leaf]) load.growth = growth;

    Comparison& comparison = comparisons[owner];
    comparison.measured += total(leaves[leaf], &Load::work);
    // At first all agents are expected to cost the same. The scale does not matter.
    if (loads_.empty()) comparison.expected += total(leaves[leaf], &Load::agents);
    const double factor =
        std::exp(grown + (crowding - 1) * std::clamp(growth * steps, -most_growth, most_growth));
    for (const Load& load : before[leaf]) {
      comparison.expected += factor * load.work;
      comparison.change += std::abs(factor - 1) * load.work;
      if (load.owner != owner) comparison.new_work += factor * load.work;
    }
  }
  return comparisons;
}

void Forecast::watch_counts(bool moved, uint64_t step, std::span<const LoadSummary> summaries) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const double agents = summaries[node].total(&Patch::agents);
    double& before = beliefs_[node].agents;
    if (moved || loads_.empty()) before = agents;
    if (std::abs(agents - before) <= 0.01 * before + 3 * std::sqrt(before)) continue;
    before = agents;
    changing_until_step_ = step + settling_steps;
  }
}

/// From the change since the last survey, not from the surprise: a lasting difference is not noise.
void Forecast::learn_noise(const std::vector<Comparison>& comparisons, double common) {
  std::vector<double> changes;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!comparisons[node].telling()) continue;
    changes.push_back(std::abs(comparisons[node].surprise() - common - beliefs_[node].residual) /
                      std::sqrt(2.0));
  }
  if (changes.size() < 2) return;
  // A high quantile, since it is the slowest node that counts, but not so high that real change counts.
  std::ranges::sort(changes);
  const double deviation = std::max(least_noise, changes[changes.size() * 3 / 4] / 1.15);
  noise_variance_ = std::lerp(noise_variance_, square(deviation), std::max(0.2, 1.0 / ++noise_samples_));
}

double Forecast::weigh(NodeIndex node, const Comparison& comparison, double surprise, double steps) {
  Belief& belief = beliefs_[node];
  const double new_share = comparison.new_work / comparison.expected;
  const double unrelated_variance = belief.time_variance + drift_variance * steps +
                                    square(change_error * comparison.change / comparison.expected) +
                                    square((changing() ? 3 : 1) * moved_error * new_share);
  const double repetition = 1 + noise_steps / steps;
  const double noise = repetition * noise_variance_;
  double variance = unrelated_variance + square(new_share) * belief.speed_variance;

  // Amid change, what moves is often not what was measured, and that must not be blamed on the machine.
  const double speed_gain = (changing() ? 0.35 : 1) * belief.speed_variance * new_share / (variance + noise);
  const double old_speed = nodes_[node].speed;
  nodes_[node].speed *= std::exp(std::clamp(-speed_gain * surprise, -0.5, 0.5));
  belief.speed_variance *= 1 - speed_gain * new_share;
  belief.speed_variance =
      std::min(Belief().speed_variance, belief.speed_variance + 10 * drift_variance * steps);

  // One great surprise may be a hiccup, but two in a row are a change.
  const double deviations = surprise / std::sqrt(variance + noise_variance_);
  if (std::abs(deviations) > great_surprise && deviations * belief.last_surprise > square(great_surprise))
    variance += repetition * square(surprise);
  if (loads_.empty()) variance += square(std::max(0.0, std::abs(surprise) - 3 * first_spread));
  belief.last_surprise = deviations;

  const double gain = variance / (variance + noise);
  belief.time_variance = (1 - gain) * variance;
  belief.residual = (1 - gain) * surprise;
  // A node with too much holds up all, and one with too little wastes only itself: trust recovery slowly.
  const double recovery =
      noise_samples_ < 2 || changing() ? 0 : -gain * surprise * (1 - std::min(1.0, 10 * new_share));
  belief.margin = std::clamp(belief.margin * std::exp(-steps / margin_steps) + recovery, 0.0, widest_margin);
  dependable_nodes_[node].speed = nodes_[node].speed * std::exp(-belief.margin);
  return std::exp(-belief.residual) * nodes_[node].speed / old_speed;
}

Loads Forecast::loads_after(double steps) const {
  Loads loads = loads_;
  // Agents that only move about make one box grow and another shrink, and that soon turns.
  const double trust = std::lerp(passing_trust, 1.0, agreement(loads_));
  for (Load& load : loads) {
    const double growth = std::clamp(load.growth * steps, -most_growth, most_growth);
    load.work *= std::exp(trust * crowding * growth);
    load.bytes *= std::exp(growth);
    load.agents *= std::exp(growth);
  }
  return loads;
}

double Forecast::doubt(NodeIndex node) const {
  // Where even the usual node is restless, a difference can last a long time and still be chance.
  const double restlessness = changing() ? 1 : std::max(1.0, std::sqrt(noise_variance_) / quiet_noise);
  const double error = std::sqrt(beliefs_[node].time_variance);
  return std::max(error, std::min(restlessness * error, most_restless_doubt));
}

}  // namespace halo
