// Follows an epoch's saves, from the plan that orders one until the job has dealt with the stored state. It
// also knows when the next is due, and on which disks. StepPlanner chooses its step.
//
// There is at most one save at a time, which bounds every node's memory. It keeps the nodes and replicas that
// it was planned with, whatever the roster does meanwhile.
//
//   plan -> planned -- reach --> reached -- take_stored, once all parts are in --> taken -- release
//
// Parts come while it is planned or reached, since a node may have stored its own before another gets there.
//
// An unannounced checkpoint that the epoch can do without is *dropped* if it fails on any node. It passes
// through the same stages, and the steps go on.
//
// Nodes that join or leave wait for a stored state. They get a checkpoint if the disks have room for one, and
// otherwise a step is announced for them. A checkpoint that nobody waits for is left out then.
#pragma once

#include <optional>

#include "cluster/coordinator/epochs/adoption.hpp"
#include "cluster/coordinator/epochs/fault_reports.hpp"
#include "cluster/coordinator/epochs/roster.hpp"
#include "cluster/coordinator/epochs/save_cost.hpp"
#include "cluster/coordinator/epochs/save_schedule.hpp"

namespace halo {

/// From the lesser to the greater: a step that is wanted as both is announced.
enum class SaveKind : uint8_t {
  none,
  checkpoint,  ///< an unannounced one, which only this coordinator knows of
  announced,
};

class SaveTracker {
 public:
  struct Save {
    enum class Stage : uint8_t { planned, reached, taken };

    uint64_t step = 0;
    SaveKind kind = SaveKind::announced;
    bool may_drop = false;
    TopologyPtr topology;
    ReplicasPtr replicas;
    NodeIndex globals_node = 0;
    uint32_t missing_parts = 0;
    Stage stage = Stage::planned;
    Duration reached_at{};
    uint64_t row_bytes = 0;  ///< in the largest part of its segment
    std::string failure;     ///< the first that a node has reported
    StoredState state;
  };

  /// `roster` must outlive this. A step is announced after `most_steps_between` at the latest.
  SaveTracker(const RunMetadata& run, uint64_t epoch, const Launch& launch, const Roster& roster,
              uint64_t most_steps_between);

  /// The one that is planned or under way, or null.
  const Save* save() const { return save_ ? &*save_ : nullptr; }
  /// These two are for that save, or else for the next.
  const ReplicasPtr& replicas() const { return save_ ? save_->replicas : replicas_; }
  Redundancy redundancy() const;
  /// About what all copies of a save of the reached step would take.
  uint64_t bytes() const;
  /// Of the last save that was released, or else the epoch's first.
  uint64_t stored_step() const { return stored_step_; }
  /// The same, or a later one whose checkpoint was dropped. The recorded rows up to there are stored.
  uint64_t tried_step() const { return tried_step_; }
  /// Of the last announced save that was released, or else as the epoch began.
  uint64_t announced_step() const { return announced_step_; }
  /// The first step of the next segment, if the run records, and the epoch in its id.
  std::optional<uint64_t> records_from() const { return records_from_; }
  uint64_t segment_epoch() const { return segment_epoch_; }
  const SaveSchedule& schedule() const { return schedule_; }
  void set_last_step(uint64_t step) { schedule_.set_last_step(step); }

  /// Until `has_room`, no save may be planned, but for one of the first state.
  bool awaits_room() const { return awaits_room_; }
  void has_room() { awaits_room_ = false; }
  /// The next save avoids the members that have become last resorts. The state takes `memory_bytes`.
  void look_at_disks(const Membership& membership, double memory_bytes);

  /// The first step after `step` that must be announced.
  uint64_t next_named_after(uint64_t step) const;
  /// What a save that the run does not name would be. A run that names its interval announces no other step.
  SaveKind unnamed_kind() const { return names_interval_ ? SaveKind::checkpoint : SaveKind::announced; }
  /// Whether such a save may be made where the run could do without.
  bool affords_unnamed() const { return !names_interval_ || affords_checkpoint(); }
  /// Whether the state that they wait for has yet to be stored.
  bool keeps_newcomers_waiting() const;
  /// The same for nodes that have no space left. No checkpoint is repaired, so one with copies on them is
  /// replaced.
  bool keeps_leavers_waiting() const;
  /// Saves before `step` may have copies on nodes that are to leave.
  void note_leavers(uint64_t step) { step_for_leavers_ = step; }
  /// Whether some node has recorded more rows than a save could copy in a few seconds. A node with notice has
  /// no time for more, so the steps wait if the last save is still under way.
  bool has_too_many_rows() const;
  /// What the schedule and the roster want of a step that is reached at `time`, so long before the end.
  SaveKind wanted(Duration time, double seconds_left) const;

  /// Adds the order to `plan`. The nodes come to that step at about `time`. A save that the epoch ends with
  /// `is_last`.
  void plan(wire::Plan& plan, uint64_t step, SaveKind kind, Duration time, double step_seconds,
            bool is_last = false);
  /// Takes every step's sum in turn.
  void note(const wire::StepSum& sum, Duration now);
  /// The nodes have come to `step`, and keep so much since the last announced one.
  void note_kept_bytes(uint64_t step, uint64_t bytes);
  /// All nodes have reached the save's step, in that layout. An announced step takes the ledger's rows away.
  void reach(Duration now, Ledger& ledger, const Layout& layout, bool ends_run);
  /// Returns whether it was the last. Throws Corrupt.
  bool add_part(const wire::Report::SavePart& part);
  /// Whether every shard is synced, and the state has yet to be taken.
  bool is_stored() const;
  /// Of such a save: what is wrong with it, if anything.
  std::optional<wire::FaultReport> check_stored();
  StoredState take_stored(Duration now);
  void release();

  /// The roster has just changed to `team`.
  void change_nodes(const Team& team);

 private:
  uint64_t disk_room_bytes() const;
  uint64_t likely_bytes() const;
  bool has_ample_room() const;
  bool has_room_for_save() const;
  bool needs_other_disks() const;
  bool affords_checkpoint() const;
  bool has_checkpoint_on_leavers() const;
  SaveKind kind_for_waiters() const;
  bool may_fill_a_disk(double largest_share) const;
  void take_over(const Adoption& adoption);
  void forget_lost_copies(Manifest& part) const;
  void expect(const wire::Plan& order, uint64_t epoch);

  const Roster& roster_;
  const uint64_t run_, epoch_, most_steps_between_;
  const bool shares_machines_, names_interval_;
  SaveCost cost_;
  SaveSchedule schedule_;

  std::optional<Save> save_;
  uint64_t stored_step_, tried_step_, announced_step_;
  uint64_t step_for_leavers_ = 0;
  uint64_t step_owed_to_joiners_ = 0;         ///< who came with nothing stored, since their disks were needed
  Duration next_try_{}, pause_after_drop_{};  ///< of a checkpoint that was asked for
  bool logs_are_half_full_ = false;
  bool nodes_keep_too_much_ = false;  ///< and no announced save is planned
  uint64_t torn_off_step_;  ///< the ledger has rows only of later steps, once the planned save is made

  ReplicasPtr replicas_;            ///< those of the roster, with the latest news of their disks
  std::vector<uint32_t> places_;    ///< for the next save: see wire::Plan
  std::vector<Shard> last_shards_;  ///< of the last announced save
  uint64_t measured_bytes_;         ///< of one copy of the last state that was stored
  bool awaits_room_;
  bool places_by_room_;      ///< once a save has failed
  bool stores_checkpoints_;  ///< false until a step is announced, if they may be in its way

  std::vector<std::string> lost_nodes_;  ///< these two as in wire::Agenda
  uint64_t lost_epoch_ = 0;

  std::optional<uint64_t> records_from_;
  uint64_t segment_epoch_ = epoch_;
  uint64_t row_bytes_ = 0;           ///< on one node, that no planned save takes
  double row_bytes_per_second_ = 0;  ///< that the last save with many rows has copied for one node
  std::optional<uint64_t>
      repeatable_from_;  ///< the last segment's first step, if every node has kept its part
};

}  // namespace halo
