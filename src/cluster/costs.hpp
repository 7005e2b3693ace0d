// Adds up what a run costs, in a form that is small enough for the metadata and can be merged.
#pragma once

#include "cluster/metadata.pb.h"

namespace halo {

/// `sum += factor * part`.
void add_split(StepSplit& sum, const StepSplit& part, double factor = 1);

/// `mean` is over the nodes.
void count_step(CostSums& sums, uint64_t agents, const StepSplit& mean);
void count_imbalance(CostSums& sums, double slowest_over_mean);

void add_costs(CostSums& sums, const CostSums& later);

/// Quantiles are right to within half a percent.
Figures figures_of(const CostSums& sums);

}  // namespace halo
