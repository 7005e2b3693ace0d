#include "cluster/costs.hpp"

#include <algorithm>
#include <cmath>
#include <map>

namespace halo {
namespace {

using Histogram = google::protobuf::Map<int32_t, uint64_t>;

constexpr double bins_per_e_fold = 100;
constexpr int most_recoveries_listed = 100;

void count(Histogram& histogram, double value) {
  if (!std::isfinite(value)) return;
  ++histogram[static_cast<int32_t>(std::lround(std::log(std::max(value, 1e-9)) * bins_per_e_fold))];
}

void add_histogram(Histogram& sum, const Histogram& part) {
  for (const auto& [bin, count] : part) sum[bin] += count;
}

double quantile(const Histogram& histogram, double share, double largest) {
  const std::map<int32_t, uint64_t> sorted(histogram.begin(), histogram.end());
  double total = 0;
  for (const auto& [bin, count] : sorted) total += static_cast<double>(count);
  double seen = 0;
  for (const auto& [bin, count] : sorted) {
    seen += static_cast<double>(count);
    if (seen >= share * total) return std::min(largest, std::exp(bin / bins_per_e_fold));
  }
  return largest;
}

double ratio(double amount, uint64_t count) { return count == 0 ? 0 : amount / static_cast<double>(count); }

}  // namespace

void add_split(StepSplit& sum, const StepSplit& part, double factor) {
  sum.set_compute(sum.compute() + factor * part.compute());
  sum.set_codec(sum.codec() + factor * part.codec());
  sum.set_waiting(sum.waiting() + factor * part.waiting());
  sum.set_hand_over(sum.hand_over() + factor * part.hand_over());
  sum.set_interrupted(sum.interrupted() + factor * part.interrupted());
  sum.set_capture(sum.capture() + factor * part.capture());
  sum.set_total(sum.total() + factor * part.total());
}

void count_step(CostSums& sums, uint64_t agents, const StepSplit& mean) {
  sums.set_steps(sums.steps() + 1);
  sums.set_updates(sums.updates() + agents);
  count(*sums.mutable_step_seconds(), mean.total());
  sums.set_longest_step_seconds(std::max(sums.longest_step_seconds(), mean.total()));
  add_split(*sums.mutable_seconds(), mean);
}

void count_imbalance(CostSums& sums, double slowest_over_mean) {
  count(*sums.mutable_imbalance(), slowest_over_mean);
  sums.set_worst_imbalance(std::max(sums.worst_imbalance(), slowest_over_mean));
}

void add_costs(CostSums& sums, const CostSums& later) {
  sums.set_steps(sums.steps() + later.steps());
  sums.set_updates(sums.updates() + later.updates());
  add_histogram(*sums.mutable_step_seconds(), later.step_seconds());
  add_histogram(*sums.mutable_imbalance(), later.imbalance());
  sums.set_longest_step_seconds(std::max(sums.longest_step_seconds(), later.longest_step_seconds()));
  sums.set_worst_imbalance(std::max(sums.worst_imbalance(), later.worst_imbalance()));
  add_split(*sums.mutable_seconds(), later.seconds());
  sums.set_ghosts(sums.ghosts() + later.ghosts());
  sums.set_halo_bytes(sums.halo_bytes() + later.halo_bytes());
  sums.set_hand_over_bytes(sums.hand_over_bytes() + later.hand_over_bytes());
  sums.set_rebalances(sums.rebalances() + later.rebalances());
  sums.set_saves(sums.saves() + later.saves());
  sums.set_save_bytes(sums.save_bytes() + later.save_bytes());
  sums.set_save_seconds(sums.save_seconds() + later.save_seconds());
  if (sums.first_step_seconds() == 0) sums.set_first_step_seconds(later.first_step_seconds());
  for (const double seconds : later.recovery_seconds()) {
    if (sums.recovery_seconds_size() < most_recoveries_listed) sums.add_recovery_seconds(seconds);
  }
}

Figures figures_of(const CostSums& sums) {
  Figures figures;
  figures.set_updates(sums.updates());
  const double longest = sums.longest_step_seconds();
  figures.set_step_ms_p50(1e3 * quantile(sums.step_seconds(), 0.5, longest));
  figures.set_step_ms_p99(1e3 * quantile(sums.step_seconds(), 0.99, longest));
  figures.set_step_ms_max(1e3 * longest);
  figures.set_halo_bytes_per_ghost(ratio(static_cast<double>(sums.halo_bytes()), sums.ghosts()));
  const double worst = std::max(1.0, sums.worst_imbalance());
  figures.set_imbalance_median(quantile(sums.imbalance(), 0.5, worst));
  figures.set_imbalance_worst(worst);
  figures.set_rebalances(sums.rebalances());
  add_split(*figures.mutable_mean_step(), sums.seconds(), ratio(1, sums.steps()));
  figures.set_hand_over_bytes(sums.hand_over_bytes());
  figures.set_saves(sums.saves());
  figures.set_save_bytes(sums.save_bytes());
  figures.set_mean_save_seconds(ratio(sums.save_seconds(), sums.saves()));
  figures.set_first_step_seconds(sums.first_step_seconds());
  figures.set_stepping_seconds(sums.seconds().total());
  *figures.mutable_recovery_seconds() = sums.recovery_seconds();
  return figures;
}

}  // namespace halo
