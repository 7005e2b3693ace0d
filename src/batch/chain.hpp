// A run on a cluster that lasts only as long as one batch job, with archives that outlast it. The jobs that
// make one run, each from the last one's archive, are its *chain*.
#pragma once

#include <optional>
#include <string>

#include "batch/batch_job.hpp"
#include "scenario/run_options.hpp"

namespace halo::batch {

struct JobOptions {
  std::string results;
  ScenarioOptions scenario;
  EngineOptions engine;
  JobClusterOptions machines;
  ArchiveTimes times;
  std::optional<uint64_t> timeout_s;
  std::string name;
  uint32_t wait_for_nodes = 0;
  bool cluster_only = false, json = false;
  bool has_steps = false;  ///< the user has given `scenario.steps`
};

/// Does this job's part, as `halo job`. Throws BadInput, and anything else if the job fails or is cancelled.
void run_job(const JobOptions& options);

}  // namespace halo::batch
