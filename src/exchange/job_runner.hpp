// Does the jobs of a node's stages. It knows nothing of when they may run, and takes none of the Schedule's
// locks.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "exchange/deal_check.hpp"
#include "exchange/ghost_sender.hpp"
#include "exchange/packed_migrants.hpp"
#include "exchange/stage_planner.hpp"
#include "step/between_steps.hpp"
#include "step/block_stepper.hpp"

namespace halo {

class JobRunner {
 public:
  struct Settings {
    std::function<double()> clock_seconds;  ///< called from any thread
    double modelled_seconds_per_agent = 0;  ///< if not 0, a block's cost is worked out and not measured
    HaloCodec codec = HaloCodec::automatic;
    CastPtr cast;  ///< these two only in a replay
    DealCheck* deal_check = nullptr;
  };

  /// `rules` and `solver` must outlive this.
  JobRunner(const StepRules& rules, Solver& solver, Settings settings);

  /// Before any job: see Outbox::dry_map.
  void divert_to(MemoryMap& map);

  StagePlanner& planner() { return planner_; }

  /// No two calls at once may have the same `thread`. Whatever is thrown ends up in job.failure.
  void run(StepJob& job, size_t thread);
  /// Of the node's part of a stage that is done. No job may be running.
  Digest digest_of_state(const Stage& stage);

 private:
  struct Thread {
    BlockStepper stepper;
    Sorter sorter;
    GhostSender ghosts;
    GhostCodec codec;
    Bytes sections;
  };

  /// What a job works with.
  struct Tools {
    Thread& thread;
    SlotStore::Access& access;
    Tally& tally;
  };

  void dispatch(StepJob& job, const Tools& tools);
  void step(StepJob& job, const Tools& tools);
  void ship_near(StepJob& job, const Tools& tools);
  void ship_far(StepJob& job, Outbox& outbox);
  void merge_arrivals(StepJob& job, const Tools& tools);
  void send(StepJob& job);
  void receive(StepJob& job, const Tools& tools);
  void unpack_parcel(const StepJob& job, Router& router) const;
  void receive_far(StepJob& job, const Tools& tools);
  bool is_for_stand_ins(const Stage& stage) const;
  void close_far(StepJob& job);
  void deliver(const Stage& stage, const std::vector<Section>& sections, Router& router) const;
  void solve(StepJob& job);

  const StepRules& rules_;
  const World& world_;
  Solver& solver_;
  Settings settings_;
  std::vector<std::unique_ptr<Thread>> threads_;
  StagePlanner planner_{rules_, solver_, settings_.cast};
  MigrantPacker migrant_packer_{*rules_.model};
  StripedDeposits solver_deposits_;
  uint64_t solver_key_state_ = 0;
};

}  // namespace halo
