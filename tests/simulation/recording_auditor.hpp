// Reads a run's recording straight from the simulated disks, and compares each step's rows with the
// reference's.
#pragma once

#include "findings.hpp"
#include "keeper/keeper.hpp"
#include "support/stored_manifests.hpp"
#include "truth.hpp"

namespace halo::simulation {

class RecordingAuditor {
 public:
  RecordingAuditor(sim::SimWorld& world, const Truth& truth, Findings& findings)
      : world_(world), truth_(truth), findings_(findings) {}

  /// Every step up to the last saved one must have its rows exactly once, unless faults have taken its files.
  void audit(const CommittedValue& committed_value);

 private:
  using StepSums = std::map<uint64_t, RowSum>;
  const StepSums* read(const Shard& shard);
  std::optional<StepSums> read(const RunMetadata& run, const SaveId& segment);

  sim::SimWorld& world_;
  const Truth& truth_;
  Findings& findings_;
  StoredManifests manifests_;
  std::map<std::string, StepSums> shards_;
  std::map<uint64_t, std::vector<RecordedSegment>> audited_;  ///< by run
};

}  // namespace halo::simulation
