// The coordinator's side of one epoch: reports in, plans out, and now and then a state that is on disk.
//
// At most one save is planned or under way at a time, which bounds every node's memory. Steps go on
// beside it, up to the step before the next save.
#pragma once

#include <functional>
#include <optional>

#include "agents/feedback.hpp"
#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/epochs/lead.hpp"
#include "cluster/coordinator/epochs/save_schedule.hpp"
#include "cluster/coordinator/epochs/steering.hpp"

namespace halo {

class Epoch {
 public:
  /// Sends Begin down the tree. `changed` is called when there is news below, and must not destroy this.
  Epoch(const Services& services, const RunRecord& run, uint64_t number, Launch launch,
        std::function<void()> changed);

  uint64_t number() const { return number_; }
  /// The last step that every node has reached; nothing until all have the first state.
  std::optional<uint64_t> reached_step() const { return reached_step_; }
  /// About what all copies of a save of that step would take.
  uint64_t save_bytes() const { return memory_bytes_ * redundancy_.copies; }
  Duration last_progress() const { return last_progress_; }
  /// Unlike that, it does not count the progress of saves.
  Duration last_step_time() const { return last_step_time_; }
  const HoldersPtr& holders() const { return holders_; }
  const Redundancy& redundancy() const { return redundancy_; }
  bool sends_to(const Address& node) const;

  void receive(const wire::Report& report);
  /// Set when the epoch cannot go on.
  const std::optional<wire::Trouble>& trouble() const { return trouble_; }
  /// The epoch fails of it once every earlier step has been reached, and saved if it was to be. So the
  /// outcome of a faulty model does not depend on which node was ahead.
  void note_mistake(const wire::Trouble& mistake);
  /// Not empty if the epoch is halting for lack of memory.
  const std::string& shortage() const { return shortage_; }

  /// Gives out, once, a state whose every piece is synced. No other is planned until `release`.
  std::optional<StoredState> take_stored();
  void release();

  /// Saves as soon as it can, and goes no further.
  void halt();
  bool halts_at(uint64_t step) const { return final_step_ == step && halting_; }
  /// Returns false if the nodes may already be past it.
  bool set_last_step(uint64_t step);

 private:
  struct Save {
    uint64_t step = 0;
    uint32_t missing_parts = 0;
    double step_seconds = 0;  ///< before it began
    std::optional<Duration> reached;
    std::optional<double> seconds;  ///< once it has been given out
    StoredState state;
  };

  void enter(const StepTotal& step);
  void add_part(const wire::Report::SavePart& part);
  void feed_back(const StepTotal& step);
  uint64_t look_ahead(uint64_t step);
  void add_feedback(wire::Plan& plan);
  void check_memory(const wire::StepSum& sum);
  Duration time_of_planned_step() const;
  wire::Plan next_plan();
  void plan_save(wire::Plan& plan, uint64_t step);
  void extend();
  void send_down(const Bytes& message);
  void give_up(wire::Trouble::Kind kind, const std::string& text);

  const Services& services_;
  const uint64_t run_;
  const uint64_t number_;
  const ModelPtr model_;
  const HoldersPtr holders_;
  const Redundancy redundancy_;
  const uint32_t nodes_;
  double memory_budget_ = 0;  ///< of all nodes
  std::function<void()> changed_;

  StepMerger merger_;
  Ledger ledger_;
  Lead lead_;
  SaveSchedule schedule_;
  HolderPairs last_pairs_;  ///< that share a piece of the last save
  Steering steering_;

  std::optional<Feedback> feedback_;  ///< once the first state's global values are known
  std::deque<Moment> moments_;        ///< of the steps after the planned one
  Bytes globals_;                     ///< of the save, until a plan takes them
  const uint64_t may_end_after_;
  std::optional<uint64_t> end_step_;  ///< that the model has chosen

  uint64_t plans_ = 0;
  uint64_t planned_step_;
  uint64_t final_step_;  ///< the last step, or the one to halt at once that is planned
  uint64_t hurry_step_ = 0;
  std::optional<uint64_t> reached_step_;
  uint64_t memory_bytes_ = 0;
  const uint64_t first_step_;
  Duration last_progress_;
  Duration last_step_time_ = last_progress_;
  std::optional<Save> save_;
  bool halting_ = false;
  std::string shortage_;
  std::optional<wire::Trouble> mistake_;  ///< the earliest
  std::optional<wire::Trouble> trouble_;
};

}  // namespace halo
