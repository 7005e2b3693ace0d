// The real Node and the real keepers' protocol on simulated machines, with taps for faults to aim by.
#pragma once

#include "disk_auditor.hpp"
#include "frame_auditor.hpp"
#include "keeper/simulated_etcd.hpp"
#include "recording_auditor.hpp"
#include "rule_tap.hpp"
#include "truth.hpp"

namespace halo::simulation {

/// The points in a run that a fault can be aimed at.
enum class Moment : uint8_t {
  step,       ///< a frame of an ordinary step is sent
  tally,      ///< a frame that counts far migrants or forwards their agent messages, or one of the solver
  hand_over,  ///< a frame of a step that changes the layout
  introduce,  ///< a frame that opens an epoch or a layout
  copy,       ///< a message of a save, a restore or a repair
  control,    ///< a message between a node and its coordinator or a client
  commit,     ///< the coordinator has had metadata agreed, and starts to persist it
  persisted,  ///< it has, and may now announce it
  announced,  ///< a client has heard of a saved step
  topology,   ///< a message that adds nodes to a running epoch, or removes some
  heir,       ///< a message that names, begins or promotes an heir, or a digest for one
  catch_up,   ///< a frame for an heir that has not taken over, or a report from one
  plan,       ///< one that tells of a step which all nodes have reached
  adoption,   ///< a heartbeat with a held stepper, a Begin that adopts it, or a question about its frames
  replay,     ///< a Begin with a replay, or a frame from or for a lost node's heir or a stand-in
};
/// Of those that any schedule aims at. The others are only for Operation::resize, Operation::hand_over and
/// PassingFaults.
constexpr size_t moment_count = 9;

class Cluster {
 public:
  Cluster(const Scenario& scenario, const Truth& truth, Findings& findings);

  /// nullptr if no running node thinks that it is.
  sim::Machine* coordinator() const;
  Node& node_on(const sim::Machine& running) const { return *nodes_[running.index()]; }
  /// Whether any node that is running has this run's model in memory.
  bool has_loaded(uint64_t run) const;
  std::vector<Address> addresses() const;
  /// Where one who knows this looks for the cluster.
  std::vector<Address> contacts(const KnownCluster& known) const;
  /// What the machine's copy of the cluster's files says.
  KnownCluster& known_to(const sim::Machine& machine);
  /// With even seeds their files keep no runs or generation, so that a stale side goes on taking commands.
  void tell_clients(KnownCluster known);
  const RuleTap& rule_tap() const { return rule_tap_; }
  bool is_operated() const { return scenario_.operation != Operation::none; }
  void reach(Moment moment, sim::Machine& actor) const;

  std::function<void(Moment, sim::Machine& actor)> on_moment;
  std::function<void(const sim::Machine& from, ByteView message)> on_keepers_message;
  std::function<void(sim::Machine& client)> on_clients_copy;  ///< it sends a message to a checkpoint store
  std::function<void(const sim::Machine& node, const Address& to, ByteView message)> on_nodes_copy;
  /// The coordinator is about to learn that its commit has been persisted.
  std::function<void(const sim::Machine& coordinator, const CommittedValue&)> on_commit;
  std::function<void(sim::Machine&)> on_old_drain_mark;  ///< an old disk has brought the file back
  FrameAuditor frame_auditor;                            ///< nodes tell it of their epochs until they end
  sim::SimWorld world;
  keeping::SimulatedEtcd etcd{world};
  DiskAuditor auditor;
  RecordingAuditor recording_auditor;
  std::set<const sim::Machine*> started_as_spares;
  std::vector<sim::Machine*> machines;        ///< in service
  std::vector<sim::Machine*> spare_machines;  ///< off, until an operator sets them up
  KnownCluster clients_know;
  KnownCluster clients_heard;                               ///< also what they carry only in memory
  std::set<const sim::Machine*> clients_awaiting_an_order;  ///< told that the metadata lacks a stop or resume
  std::map<const sim::Machine*, KnownCluster> nodes_know;
  std::set<const sim::Machine*> cannot_load;  ///< any model
  bool may_form_anew = false;                 ///< every keeper has lost every trace of the bootstrap
  std::map<const sim::Machine*, std::string> keepers_waiting;  ///< why, as each last said

 private:
  class TappedKeeper;
  void start_node(sim::Process& process);
  ClusterFile file_with(const KnownCluster& known) const;

  const Scenario& scenario_;
  const Truth& truth_;
  Findings& findings_;
  RuleTap rule_tap_{truth_.model, world, findings_};
  ClusterFile file_;
  uint64_t bootstrapped_ = 0;            ///< the cluster id of the first metadata that was persisted
  std::vector<Node*> nodes_;             ///< by machine; valid while it is running
  std::set<std::string> ids_that_left_;  ///< of folders
};

}  // namespace halo::simulation
