#include "balance/cost_model.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace halo {
namespace {

// journal/calm-balancer.md has the figures behind these.

/// A patch is timed if it takes this many times more, or less, than the rest of its node would make of its
/// counts.
/// On quiet machines less contrast is telling.
constexpr double least_contrast = 1.1, most_contrast = 1.6, contrast_for_noise = 6;
/// No machine is taken to be this many times slower, or faster, than it usually is.
constexpr double widest_spell = 2.6;
/// A cost beyond the counts must last, and may then grow so much in a load report.
constexpr double growth_of_excess = 1.5;
/// With less noise, one that no slow machine could explain is believed at once.
constexpr double quiet_noise = 0.04;
/// A node's slowness is not judged by less of its time than this.
constexpr double least_telling_share = 0.1;
/// How hard the first guesses of the weights pull against the fit.
constexpr double pull_of_guesses = 0.01;
/// The fit allows for only this power of each machine's slowness. Otherwise a cost that creeps up on a few
/// nodes is put down to their machines, and then never to the counts.
constexpr double belief_in_slowness = 0.5;

constexpr double first_guess(size_t count) {
  if (count == WorkCounts::size) return 0.02;
  return count == WorkCounts::pairs ? 0.08 : count == WorkCounts::voxels ? 0.125 : 1;
}

bool within(double factor, double a, double b) { return a < factor * b && b < factor * a; }

/// Some time, and the counts that it was spent on.
struct Sample {
  double seconds = 0, updates = 0;

  double rate() const { return seconds / updates; }
};

/// The rate of those samples that are within `factor` of the median by counts. All have seconds and updates.
Sample typical(std::vector<Sample> samples, double factor) {
  std::ranges::sort(samples, {}, &Sample::rate);
  double half = 0, median = 0;
  for (const Sample& sample : samples) half += sample.updates / 2;
  for (auto sample = samples.begin(); half > 0 && sample != samples.end(); ++sample) {
    half -= sample->updates;
    median = sample->rate();
  }
  Sample sum;
  for (const Sample& sample : samples) {
    if (within(factor, sample.rate(), median))
      sum = {sum.seconds + sample.seconds, sum.updates + sample.updates};
  }
  return sum;
}

}  // namespace

CostModel::CostModel(double radius) : radius_(radius) {
  for (size_t count = 0; count < weights_.size(); ++count) weights_[count] = first_guess(count);
}

CostModel::Vector CostModel::counts_of(const LoadPatch& patch) const {
  Vector counts{};
  std::ranges::copy(patch.counts.of, counts.begin());
  double density = patch.agents;
  for (size_t axis = 0; axis < 3; ++axis) density /= std::max(patch.box.size()[axis] / radius_, 1.0);
  counts.back() = patch.agents * density;
  return counts;
}

double CostModel::count(const LoadPatch& patch) const {
  return std::inner_product(weights_.begin(), weights_.end(), counts_of(patch).begin(), 0.0);
}

// Least squares with no weight below a tenth of its first guess, by coordinate descent from the last fit.
void CostModel::fit(std::span<const LoadSummary> summaries, std::span<const double> usual_slowness,
                    double weight) {
  std::vector<double> slowness;
  for (const double usual : usual_slowness) slowness.push_back(std::pow(usual, belief_in_slowness));
  double all_updates = 0, all_seconds = 0;
  for (size_t node = 0; node < summaries.size(); ++node) {
    for (const LoadPatch& patch : summaries[node].patches) {
      all_updates += count(patch);
      all_seconds += patch.work / slowness[node];
    }
  }
  if (!(all_updates > 1 && all_seconds > 1e-12)) return;
  for (size_t row = 0; row < targets_.size(); ++row) {
    targets_[row] *= 1 - weight;
    for (double& product : products_[row]) product *= 1 - weight;
  }
  for (size_t node = 0; node < summaries.size(); ++node) {
    for (const LoadPatch& patch : summaries[node].patches) {
      const double timed = patch.work / slowness[node] * all_updates / all_seconds;
      const Vector counts = counts_of(patch);
      const double share = weight / all_updates / (count(patch) + 1);
      for (size_t row = 0; row < targets_.size(); ++row) {
        targets_[row] += share * counts[row] * timed;
        for (size_t column = 0; column < targets_.size(); ++column)
          products_[row][column] += share * counts[row] * counts[column];
      }
    }
  }
  for (int round = 0; round < 200; ++round) {
    for (size_t row = 0; row < targets_.size(); ++row) {
      const double own = products_[row][row], guess = first_guess(row);
      if (!(own > 1e-30)) continue;
      const double fitted = std::inner_product(weights_.begin(), weights_.end(), products_[row].begin(), 0.0);
      const double best = weights_[row] + (targets_[row] - fitted) / own;
      weights_[row] =
          std::clamp((best + pull_of_guesses * guess) / (1 + pull_of_guesses), guess / 10, guess * 1e4);
    }
  }
}

// A machine that stands still for a second, or carries a move, makes all its space look costly for a load
// report or two. To move that space would make the next nodes look so.
Loads CostModel::Doubt::unproven(const Layout& layout, Loads differences) {
  Loads lasting = differences;
  for (Loads& remembered : lasting_) {
    const Loads before = loads_in(layout, differences, std::exchange(remembered, lasting));
    std::erase_if(remembered, [](const Load& load) { return load.work == 0; });
    for (size_t patch = 0; patch < lasting.size(); ++patch)
      lasting[patch].work = std::min(differences[patch].work, growth_of_excess * before[patch].work);
  }
  for (size_t patch = 0; patch < lasting.size(); ++patch) differences[patch].work -= lasting[patch].work;
  return differences;
}

std::vector<std::optional<double>> CostModel::time_machines(std::span<const LoadSummary> summaries,
                                                            std::span<const double> usual_slowness,
                                                            const Loads& timed_before, double contrast) {
  // Each node's time for an update, over its usual slowness: in the space that could be counted before, and
  // in all of its space.
  std::vector<Sample> counted_parts, wholes, telling;
  auto before = timed_before.begin();
  for (size_t node = 0; node < summaries.size(); ++node) {
    std::vector<Sample> counted, all;
    double seconds = 0;
    for (const LoadPatch& patch : summaries[node].patches) {
      const Sample sample{patch.work / usual_slowness[node], count(patch)};
      const bool was_counted = before++->work < sample.updates / 4;
      seconds += sample.seconds;
      if (sample.seconds <= 1e-12 || sample.updates <= 1e-6) continue;
      all.push_back(sample);
      if (was_counted) counted.push_back(sample);
    }
    wholes.push_back(typical(std::move(all), contrast));
    Sample& part = counted_parts.emplace_back(typical(std::move(counted), contrast));
    if (part.seconds <= least_telling_share * seconds) part = {};
    if (part.updates > 0) telling.push_back(part);
  }
  if (!telling.empty()) seconds_per_update_ = typical(std::move(telling), widest_spell).rate();

  std::vector<std::optional<double>> slowness(summaries.size());
  for (size_t node = 0; node < summaries.size(); ++node) {
    const Sample &part = counted_parts[node], &whole = wholes[node];
    const double usual = usual_slowness[node];
    if (part.updates > 0 && within(widest_spell, part.rate(), seconds_per_update_)) {
      slowness[node] = usual * part.rate() / seconds_per_update_;
    } else if (whole.updates > 0 && within(contrast, usual * whole.rate(), seconds_per_update_)) {
      // An ordinary machine with ordinary space: it is the remembered slowness that is wrong.
      slowness[node] = usual * whole.rate() / seconds_per_update_;
    }
  }
  return slowness;
}

Costs CostModel::price(const Layout& layout, std::span<const LoadSummary> summaries,
                       std::span<const double> usual_slowness, double noise, double weight) {
  fit(summaries, usual_slowness, weight);
  const double contrast = std::min(least_contrast + contrast_for_noise * noise, most_contrast);
  Costs costs;
  for (const LoadSummary& summary : summaries)
    costs.loads.insert(costs.loads.end(), summary.patches.begin(), summary.patches.end());
  const Loads timed_before = loads_in(layout, costs.loads, std::exchange(timed_, {}));
  costs.slowness = time_machines(summaries, usual_slowness, timed_before, contrast);

  auto load = costs.loads.begin();
  Loads excess, shortfall;
  for (size_t node = 0; node < summaries.size(); ++node) {
    for (const LoadPatch& patch : summaries[node].patches) {
      const double timed = patch.work / costs.slowness[node].value_or(usual_slowness[node]);
      const double counted = count(patch) * seconds_per_update_;
      const bool agree = within(contrast, timed, counted);
      if (!agree) timed_.push_back({patch.box, count(patch)});
      load++->work = agree ? counted : timed;
      excess.push_back({patch.box, agree ? 0 : std::max(timed - counted, 0.0)});
      shortfall.push_back({patch.box, agree ? 0 : std::max(counted - timed, 0.0)});
    }
  }
  excess = excess_.unproven(layout, std::move(excess));
  shortfall = shortfall_.unproven(layout, std::move(shortfall));
  for (size_t node = 0, first = 0; node < summaries.size(); first += summaries[node++].patches.size()) {
    double seconds = 0, believed = 0, proven = 0;
    for (size_t patch = first; const LoadPatch& reported : summaries[node].patches) {
      seconds += reported.work;
      believed += costs.loads[patch].work;
      proven += costs.loads[patch].work + shortfall[patch].work - excess[patch].work;
      ++patch;
    }
    if (noise <= quiet_noise && believed > widest_spell * proven) continue;
    for (size_t patch = first; patch < first + summaries[node].patches.size(); ++patch)
      costs.loads[patch].work += shortfall[patch].work - excess[patch].work;
    // A host takes its time from single threads, so only some patches show it, and others in the next load
    // report. If that time were charged to neither the space nor the machine, the node would keep its share.
    if (std::optional<double>& slowness = costs.slowness[node]; slowness && proven > 0)
      slowness = std::clamp(seconds / proven, *slowness / widest_spell, *slowness * widest_spell);
  }
  return costs;
}

}  // namespace halo
