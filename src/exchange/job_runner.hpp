// Does the jobs of a node's stages. It knows nothing of when they may run, and takes none of the Schedule's
// locks.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "exchange/ghost_sender.hpp"
#include "exchange/packed_migrants.hpp"
#include "exchange/stage.hpp"
#include "step/block_stepper.hpp"

namespace halo {

class JobRunner {
 public:
  struct Settings {
    Simd simd = Simd::avx512;
    std::function<double()> clock_seconds;  ///< called from any thread
    double modelled_seconds_per_agent = 0;  ///< if not 0, a block's cost is worked out and not measured
  };

  /// `rules` and `solver` must outlive this.
  JobRunner(const StepRules& rules, Solver& solver, Settings settings);

  /// No two calls at once may have the same `thread`. Whatever is thrown ends up in job.failure.
  void run(StepJob& job, size_t thread);

 private:
  struct Thread {
    BlockStepper stepper;
    GhostSender ghosts;
    Bytes sections;
  };

  void dispatch(StepJob& job, Thread& thread, Tally& tally);
  void prepare(StepJob& job);
  void step(StepJob& job, Thread& thread, Tally& tally);
  void ship_near(StepJob& job, Thread& thread, Tally& tally);
  void ship_far(StepJob& job, Outbox& outbox);
  void merge_arrivals(StepJob& job, Thread& thread, Tally& tally);
  void send(StepJob& job);
  void receive(StepJob& job, Router& router);
  void close_far(StepJob& job);
  void deliver(const Stage& stage, const std::vector<Section>& sections, Router& router) const;
  void solve(StepJob& job);

  const StepRules& rules_;
  const World& world_;
  Solver& solver_;
  Settings settings_;
  std::vector<std::unique_ptr<Thread>> threads_;
  MigrantPacker migrant_packer_{*rules_.model};
  StripedDeposits solver_deposits_;
};

}  // namespace halo
