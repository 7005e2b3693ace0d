// One node's part in an epoch, and in those that adopt it: restores its region, steps it as the plans allow,
// and saves it.
//
// A node may also join an epoch that is running, or leave it (cluster/topology.hpp). It may join as an heir
// (exchange/heirs.hpp), which is outside the tree, and has its plans from the coordinator, until one of them
// gives it its node's place.
//
// While it loads the model it reports itself as busy, and keeps what arrives for later.
//
// It mends nothing. At the first sign of fault it stops, and says why in every heartbeat until the
// coordinator ends the epoch. If only messages were lost, it *holds* its stepper for the next epoch
// (coordinator/epochs/adoption.hpp). That epoch may also replay a lost node, with a stand-in here.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <shared_mutex>

#include "cluster/node/kept_agenda.hpp"
#include "cluster/node/known_peers.hpp"
#include "cluster/node/link_watch.hpp"
#include "cluster/node/node.hpp"
#include "cluster/node/report_sender.hpp"
#include "cluster/wire.hpp"
#include "exchange/stepper.hpp"
#include "recording/recorder.hpp"

namespace halo {

class Participant {
 public:
  /// Passes `begin` on down the tree. `changed` asks for a heartbeat, and is never called from inside a call.
  Participant(const Services& services, const NodeOptions& options, std::shared_ptr<Workers> workers,
              KnownPeers& peers, FrameRouter& frames, wire::Dispute& dispute, const wire::Begin& begin,
              std::function<void()> changed);
  ~Participant();

  uint64_t epoch() const { return epoch_; }
  uint64_t run() const { return save_id_.run; }
  std::optional<Duration> stepped_at() const { return stepped_at_; }

  /// Whether `begin` gives the node a new part in this epoch, which it has left or is about to hear that it
  /// has.
  bool is_taken_back_by(const wire::Begin& begin) const;

  /// The epoch has ended. Returns whether the next might adopt the stepper. Until then, call only the next
  /// three.
  bool hold();
  void describe_held(wire::Heartbeat& heartbeat) const;
  bool is_adopted_by(const wire::Begin& begin) const;
  /// Passes `begin` on down the tree.
  void resume(const wire::Begin& begin);

  void follow(const wire::Plan& plan);
  void relay(const wire::Report& report);
  void probe_answered(const Address& peer) { link_watch_.answered(peer); }
  void broken(const Address& peer, Lane lane);
  void tick();
  /// Fills in what `death` lacks.
  void crashed(Death& death);

  /// Closes the connections that the next epoch should not inherit: those that are clogged or, if this
  /// node has been out of touch, all. The others stay, since every new one costs a handshake.
  void hang_up(bool was_out_of_touch);

  void describe(wire::Heartbeat& heartbeat) const;
  wire::Heartbeat::Part part() const;
  std::vector<std::string> node_names() const;

 private:
  enum class Role : uint8_t {
    node,         ///< also one that has left the tree with no space
    heir,         ///< outside the tree. Its faults end no epoch
    named_heir,   ///< in the tree, but its digest has yet to be found equal
    replaced,     ///< its heir has its place, and waits for its last steps
    handed_over,  ///< those are made, and the heir has its digest
  };

  enum class Standing : uint8_t {
    stepping,
    held,     ///< it takes no frames or plans, and sends none
    dropped,  ///< it has no stepper
  };

  // In participant_adoption.cpp.
  std::set<StepperId> steppers() const;
  bool can_be_held() const;
  bool can_be_adopted() const;
  void hold_for(wire::FaultReport::Kind kind, const std::string& text, const Address& peer = {});

  void catch_up(const wire::Begin& begin);

  // In participant_replay.cpp.
  void describe_starts(wire::Held& held) const;
  bool is_heir_of_lost_node(const wire::Begin& begin) const;
  void note_cast(const wire::Begin& begin);
  void survive(const wire::Begin& begin);
  void host_stand_in(const wire::Begin& begin);
  void drop_stand_in();
  void confirm_replay();
  void fail_replay(const std::string& text);

  // In participant_tree.cpp.
  void pass_begin_down(const wire::Begin& begin);
  void join_tree(const wire::Begin& begin);
  void change_topology(TopologyPtr next);
  void forget_earlier_life(const Address& peer);
  void note_take_overs(const Topology& next);
  void begin_reports();
  std::shared_ptr<const Layout> parse_next_layout(const std::string& bytes) const;
  std::vector<LayoutChange> parse_layout_changes(const wire::LayoutChanges& changes) const;

  // In participant_heirs.cpp.
  bool is_heir() const { return role_ == Role::heir || role_ == Role::named_heir; }
  std::optional<Inheritance> inherit(const wire::Begin& begin);
  void adopt_heirs(const wire::Plan& message, Plan& plan);
  void replay(Plan& plan, uint64_t of_epoch);
  void tell_progress();
  void handed_over();
  void report_dispute();
  void watch_heirs();
  bool abandons_heir_at(const Address& peer);
  void describe_heirs(wire::Heartbeat& heartbeat) const;

  void load_model(const wire::Begin& begin);
  void start(const wire::Begin& begin, const ModelPtr& model);
  void give_up_start();
  bool is_loading() const { return !model_ && !fault_; }
  StepperSettings settings_for(const wire::Begin& begin) const;
  void make_stepper(const wire::Begin& begin);
  void receive_frames();
  ReplicasPtr replicas_for_rows() const;
  void make_recorder(uint64_t first_step, uint64_t of_epoch);
  void fill(Stepper& stepper, CheckpointStore::JobPtr& restoring, const wire::Begin& begin, uint32_t sharers);
  void restore_failed(const RestoreResult& result);
  void pass_on_and_adopt(const wire::Plan& plan);
  void adopt(const wire::Plan& plan);
  void take_globals(const std::string& globals);
  void take_order_to_save(const wire::Plan& plan);
  void take_replicas(const wire::Plan& plan);
  void take_places(const wire::Plan& plan);
  void stop_tracing();
  void allow_steps(Plan plan);
  void stepped(StepReport report);
  void lack_room(uint64_t step, const std::string& text);
  uint64_t save_memory_bytes() const;
  uint64_t row_bytes_to_report() const;
  CheckpointStore::Saving& saving(uint64_t step);
  void snapshot_ended(uint64_t step);
  void finish_save();
  void stepper_failed(const Stepper::Failure& failure);
  void lose_link_to(const Address& peer);
  void give_up(wire::FaultReport::Kind kind, const std::string& text, const Address& peer = {});
  void report_fault(wire::FaultReport::Kind kind, const std::string& text, const Address& peer);
  bool has_left() const { return role_ != Role::heir && !topology_->has(self_, id_); }
  std::vector<Address> tree_peers() const {
    return report_sender_ ? report_sender_->tree_peers() : std::vector<Address>();
  }

  const Services& services_;
  const NodeOptions& options_;
  std::shared_ptr<Workers> workers_;
  KnownPeers& peers_;
  FrameRouter& frames_;
  wire::Dispute& dispute_;   ///< for the node's heartbeats, beyond this epoch too
  std::string predecessor_;  ///< whose region it computes again, as an heir
  std::function<void()> changed_;
  std::optional<wire::FaultReport> fault_;
  std::optional<wire::FaultReport> mistake_;  ///< ends the stepping, but not the saving of earlier steps

  Standing standing_ = Standing::stepping;
  uint64_t epoch_;
  const uint64_t origin_epoch_;
  KeptAgenda agenda_;
  bool is_adoptable_;            ///< as far as its agenda tells all that the coordinator has asked
  uint32_t idle_adoptions_ = 0;  ///< since its last step
  Duration save_ordered_at_ = services_.loop.now();
  std::set<uint64_t> key_steps_;  ///< its first, and those saved: the ones that a recovery could begin from
  std::optional<uint64_t>
      replayed_step_;            ///< from which a lost node was replayed, until a later one is stored
  bool is_unconfirmed_ = false;  ///< this is that node's heir, and its peers have yet to confirm its steps

  SaveId save_id_;  ///< of the epoch's first state, then of its latest save
  uint64_t first_step_;
  const RunDefinition definition_;
  Redundancy redundancy_;  ///< of the latest save, as are the next three
  ReplicasPtr replicas_;
  bool saves_globals_ = false;
  bool repeats_segment_ = false, may_drop_save_ = false;
  std::vector<std::vector<std::string>> places_;  ///< of the next save's shards, if the plan names them
  std::vector<uint32_t> last_resorts_;            ///< places among those replicas
  Address coordinator_;
  NodeIndex self_ = 0;
  StepperId id_ = 0;
  Role role_ = Role::node;
  TopologyPtr topology_;
  uint64_t nodes_since_ = 0;  ///< the first step of those nodes; an adoption moves that of the topology
  std::map<StepperId, Address> addresses_;         ///< of all who have been in one
  std::vector<wire::Plan> early_plans_;            ///< from a parent in a tree that is not known yet
  std::vector<wire::Report> early_reports_;        ///< the same from an heir's children
  std::vector<TakeOver> take_overs_;               ///< that the stepper has yet to be told of
  std::multimap<uint64_t, Address> former_peers_;  ///< with the first step that needs no frame of theirs
  std::map<StepperId, Address> heirs_;
  Duration next_progress_{};  ///< when an heir tells of its steps again

  ModelPtr model_;
  std::vector<Loop::Task> after_load_;  ///< handles what arrived while the model was being loaded
  ModelWork work_;
  RecordPlanPtr recording_;
  uint64_t records_from_ = 0;
  std::shared_ptr<const Layout> layout_;  ///< of the first state
  uint64_t plans_ = 0;
  uint64_t saves_ = 0;
  uint64_t earlier_unanswered_calls_ = services_.checkpoint_store.unanswered_calls();
  uint64_t through_step_ = 0;
  uint64_t allowed_step_ = 0;  ///< the same, or less if steps have been withdrawn
  uint64_t hurry_step_ = 0;
  std::optional<uint64_t> single_steps_through_;
  bool restores_;  ///< its first state, for which no rule runs
  const Duration began_ = services_.loop.now();
  double save_seconds_ = 0;
  bool is_withdrawn_ = false;  ///< see wire::Plan::withdraws_steps
  std::optional<uint64_t> reached_by_all_;
  Duration stepping_since_{};  ///< when a plan first told that
  std::optional<uint64_t> reached_step_;
  std::optional<Duration> stepped_at_;
  mutable std::atomic<bool> has_new_frame_ = false;  ///< since the last heartbeat
  uint64_t memory_bytes_ = 0;
  uint64_t saved_memory_bytes_ = 0;  ///< at the step that is being saved

  /// One node saves the global values too, which come from the coordinator after the snapshot.
  bool snapshot_ended_ = false, has_had_globals_ = false;
  Bytes globals_;

  LinkWatch link_watch_;
  std::optional<ReportSender> report_sender_;
  std::optional<Recorder> recorder_;
  std::optional<Stepper> stepper_;
  CheckpointStore::JobPtr restoring_;
  std::unique_ptr<CheckpointStore::Saving> saving_;
  std::optional<StepperId> stand_in_id_;
  std::shared_mutex stand_in_gate_;  ///< shared by the threads that bring it frames
  std::optional<Stepper> stand_in_;
  CheckpointStore::JobPtr stand_in_restoring_;
  Lifetime lifetime_;
};

}  // namespace halo
