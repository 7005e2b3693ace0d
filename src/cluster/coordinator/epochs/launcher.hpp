// Between two epochs: decides when the next can begin, and says what it is waiting for.
//
// It begins once every member has answered a roll call, so has left the last epoch, and there are enough
// machines, the model, a state and the memory for it. If the last saved step cannot be had, its replicas
// get some time to come back, and then it is recomputed from an older state. If no lost node explains
// the last fault, the members first test their links. If they can, they go on with the steppers that they
// hold (adoption.hpp), and only a lost node's region is computed again (casting.hpp).
//
// No fault comes back for ever. suspects/blame.hpp says whom the next epoch does without, and when the
// coordinator passes its role on. An unexplained fault that outlasts a second coordinator fails the run.
#pragma once

#include <optional>
#include <set>

#include "cluster/coordinator/epochs/casting.hpp"
#include "cluster/coordinator/epochs/fault_reports.hpp"
#include "cluster/coordinator/epochs/model_supply.hpp"
#include "cluster/coordinator/epochs/relay.hpp"
#include "cluster/coordinator/epochs/vanishings.hpp"
#include "cluster/coordinator/epochs/worker_set_chooser.hpp"

namespace halo {

/// Who has which session, by name.
using Sessions = std::map<std::string, uint64_t>;

/// Those of `nodes` that have left the membership, or have begun a new session.
std::vector<std::string> lost_of(const Sessions& nodes, const Membership& membership);
/// Begins a change of the table of nodes. Only when the registry is idle.
void set_states(Registry& registry, const std::vector<const Member*>& members, NodeTable::State state);
/// An edit of the metadata, which fences every earlier epoch.
void begin_epoch(Metadata& metadata, const Sessions& nodes);
/// One that the next epoch may well not have.
wire::FaultReport broken_link_to(const Address& peer);

class Launcher {
 public:
  Launcher(const Services& services, const Registry& registry, Membership& membership,
           ReplicaIndex& replica_index, LinkGraph& links, const std::function<void()>& changed);

  /// An epoch on `nodes` has ended by a fault, which `reporter` may have seen.
  void note_fault(Sessions nodes, const std::string& reporter, const wire::FaultReport& report,
                  Duration step_time = {});
  /// The fault was that a save of about this many bytes, all copies together, could not be stored.
  void note_failed_save(uint64_t bytes);
  /// Some node has had too little memory for its region, in an epoch whose nodes may have changed.
  void note_shortage(const RunMetadata& run, Shortage shortage, bool has_resized);
  /// An epoch has stored a state with no shortage.
  void note_fit() { shortages_.note_fit(); }
  void note_map(uint64_t step, Loads map) { shortages_.note_map(step, std::move(map)); }
  void note_end(const Epoch& epoch) { casting_.note_end(epoch); }
  /// These nodes have saved a step.
  void note_progress(const Sessions& nodes);
  void forget_run();
  void note_reached(std::optional<uint64_t> step) { furthest_step_ = std::max(furthest_step_, step); }
  /// That any of this coordinator's epochs has reached, so that no rule is fatal up to there.
  std::optional<uint64_t> furthest_step() const { return furthest_step_; }
  /// Has that step include the last epoch of an earlier coordinator, as far as the members tell of it.
  /// Returns whether nothing more is to be learnt.
  bool recall_reached(const RunMetadata& run);
  /// The running epoch's state takes so much memory.
  void note_memory(double bytes);
  /// Whether the next epoch is to step on the draining nodes too, since the others may lack the memory. Its
  /// balancer empties them once they do not.
  bool needs_draining_nodes(const RunMetadata& run) const;

  /// What the metadata must keep of the faults, since the coordinator may change. See RunMetadata.
  struct Suspicions {
    uint32_t unexplained_faults = 0;
    Vanishings vanishings;
  };
  struct Verdict {
    std::optional<Launch> launch;
    Sessions nodes;
    std::string rollback;   ///< the reason, if the launch is a recovery
    std::string waiting;    ///< with no launch: why not, unless that will pass in a moment
    std::string fatal;      ///< why there will never be one
    Suspicions suspicions;  ///< with a launch
    bool done = false;      ///< the last step is saved and can be had
  };
  /// `orderly` is whether the last epoch ended by storing its state, and not by a fault.
  Verdict consider(const RunMetadata& run, const StoredState* unannounced_checkpoint, bool orderly);

  /// The staying nodes that an epoch would have now. Those that could not load the model are asked again when
  /// due.
  WorkerSet worker_set(const RunMetadata& run);
  /// Those that the last worker set lacked only because no place was empty, the best first.
  const std::vector<std::string>& idle_spares() const { return chooser_.reserves().spares; }
  /// Has these members load the model, so that they can join the running epoch.
  void supply_model(const RunMetadata& run, const Sessions& newcomers);
  /// The running epoch on `nodes` is not balanced, so a newcomer needs the memory for a share like theirs.
  void expect_equal_boxes(const Sessions& nodes);
  /// The member has joined the running epoch.
  void note_work(const Member& member);
  std::string why_left_out(const std::string& node) const { return chooser_.why_left_out(node); }

  /// Whether the members have long been too few, too small or too badly linked for the run, or lack its
  /// files.
  bool lacks_nodes() const { return lacks_nodes_; }
  /// The same, for however short a time.
  bool waits_for_nodes() const { return lacking_nodes_since_.has_value(); }
  /// Whether part of the last saved step is on no member.
  bool lacks_saved_step() const { return missing_since_.has_value(); }
  bool needs_other_coordinator() const { return models_.needs_other_coordinator() || passes_role_on_; }
  /// Whether it is to get no region either. For unexplained faults, a trial has shown that not to help.
  bool blames_coordinator() const { return passes_role_on_ && !unexplained_epoch_; }
  LinkGraph& links() { return links_; }
  const Blame& blame() const { return blame_; }

 private:
  struct Fault {
    Sessions nodes;
    std::string reporter;
    wire::FaultReport report;
    Duration step_time;
  };

  double room_bytes(const RunMetadata& run) const;
  bool takes_draining_nodes(const RunMetadata& run);
  bool adopts(const RunMetadata& run, const StoredState* unannounced_checkpoint, const Source& source,
              VanishingWatch::Finding& finding, Verdict& verdict);
  void note_launch(const RunMetadata& run, const WorkerSet& chosen, VanishingWatch::Finding& finding,
                   Verdict& verdict);
  void count_last_coordinators_failure(const RunMetadata& run);
  void judge(const Fault& fault);
  Blame::Evidence evidence_of(const Fault& fault) const;
  bool holds_back_for_faults(const RunMetadata& run, Verdict& verdict) const;
  void judge_link(const Blame::Evidence& fault);
  void tell_of_left_out(const Sessions& nodes);
  void note_lack_of_nodes(bool lacks);
  bool bring_within_reach(const RunMetadata& run, const StoredState* unannounced_checkpoint,
                          const WorkerSet& worker_set, Source& source, Verdict& verdict);
  void set_aside(const Blame::Finding& finding, bool tell_clients);
  size_t absent_nodes() const;
  bool has_heard_last_epoch();
  bool gathered(const RunMetadata& run, Verdict& verdict);
  bool has_room(const WorkerSet& chosen, Verdict& verdict) const;
  void wait_or_fail_for_memory(const RunMetadata& run, const std::string& lack, Verdict& verdict) const;
  bool may_fall_back(const RunMetadata& run, const Source& source, Verdict& verdict);

  const Services& services_;
  const Registry& registry_;
  Membership& membership_;
  ReplicaIndex& replica_index_;
  LinkGraph& links_;

  Blame blame_;
  WorkerSetChooser chooser_;
  ModelSupply models_;
  Relay relay_;
  Casting casting_;
  VanishingWatch vanishing_watch_;
  std::optional<uint64_t> furthest_step_;
  Shortages shortages_;
  std::string shortage_;                       ///< until the next launch that is to step
  std::optional<double> state_bytes_;          ///< in the last epoch that had a state
  bool has_lacked_memory_ = false;             ///< since then
  std::optional<Fault> fault_;                 ///< until the roll call tells whose it was
  std::optional<Blame::Evidence> link_fault_;  ///< from then until the links have been tested
  Sessions may_be_left_out_;                   ///< for the last fault, which clients are yet to be told
  std::string cause_, why_not_adopted_;
  uint64_t try_with_free_bytes_ = 0;  ///< with more than this, full disks are tried again at once
  bool has_launched_ = false;
  Duration judged_at_{};                              ///< the latest fault
  std::optional<uint64_t> unexplained_epoch_;         ///< the latest that has ended by an unexplained fault
  std::map<std::string, uint64_t> damaged_messages_;  ///< each member's count at the last launch
  int64_t earlier_rollbacks_ = 0;                     ///< since the last save, under other coordinators
  bool passes_role_on_ = false;
  std::optional<Duration> missing_since_;  ///< the last saved step

  std::optional<Duration> unsaved_since_;
  uint32_t failed_saves_ = 0;  ///< in a row
  Duration try_full_disks_at_{};
  std::string disks_too_small_;

  std::optional<Duration> lacking_nodes_since_;
  bool lacks_nodes_ = false;
};

}  // namespace halo
