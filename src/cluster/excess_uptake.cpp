#include "cluster/excess_uptake.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace halo {

void add_excess_uptake(const Observations& observations, LedgerRow& row) {
  for (const auto& [grid, rate] : observations.excess_uptake()) {
    ExcessUptake& excess = *row.add_excess_uptake();
    excess.set_grid(grid->name);
    excess.set_step(row.step());
    excess.set_rate(rate);
    excess.set_limit(grid->uptake_warning);
    excess.set_time_step(grid->time_step);
  }
}

void keep_worst_uptake(const SavedStep& saved, ExcessUptakes& worst) {
  for (const LedgerRow& row : saved.ledger()) {
    for (const ExcessUptake& excess : row.excess_uptake()) {
      const auto known = std::find_if(worst.begin(), worst.end(), [&](const ExcessUptake& other) {
        return other.grid() == excess.grid();
      });
      if (known == worst.end()) {
        *worst.Add() = excess;
      } else if (excess.rate() > known->rate()) {
        *known = excess;
      }
    }
  }
}

double advised_time_step(const ExcessUptake& excess) {
  const double longest = excess.time_step() * excess.limit() / excess.rate();
  const double power = std::pow(10, std::floor(std::log10(longest)));
  return power * (5 * power <= longest ? 5 : 2 * power <= longest ? 2 : 1);
}

std::string warning_of(const ExcessUptake& excess) {
  return fmt::format(
      "grid '{}' cannot be trusted: in step {} the uptake rates in one voxel added up to {:.3g}, and above "
      "{:g} the result depends on the length of the step.\n"
      "Make it with world.substance and call self.consume, whose rates act throughout a step of any length "
      "(docs/substances.md). "
      "A time_step of {:g} in place of {:g}, with rates to match, would do too. If the uptake is meant to "
      "come "
      "in jumps, raise the grid's uptake_warning.",
      excess.grid(), excess.step(), excess.rate(), excess.limit(), advised_time_step(excess),
      excess.time_step());
}

}  // namespace halo
