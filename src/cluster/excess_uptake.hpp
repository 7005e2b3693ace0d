// Carries the warning of too large an uptake from a step's observations to the ledger and the run's record.
#pragma once

#include <string>

#include "agents/observations.hpp"
#include "cluster/run.pb.h"

namespace halo {

using ExcessUptakes = google::protobuf::RepeatedPtrField<ExcessUptake>;

/// The row's step must have been set.
void add_excess_uptake(const Observations& observations, LedgerRow& row);

/// Updates `worst`, which has at most one entry for each grid, with the rows of `saved`.
void keep_worst_uptake(const SavedStep& saved, ExcessUptakes& worst);

/// The longest of 1, 2 and 5 times a power of ten that would keep the uptake within its limit, if rates are
/// in proportion to the time step.
double advised_time_step(const ExcessUptake& excess);

std::string warning_of(const ExcessUptake& excess);

}  // namespace halo
