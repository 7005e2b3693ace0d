// Sends what a node and those below it have to report up the tree, in batches. It keeps the node's own
// reports since the last announced step, for an epoch that adopts its stepper (cluster/history_size.hpp).
#pragma once

#include <deque>

#include "cluster/services.hpp"
#include "cluster/topology.hpp"
#include "exchange/stepper.hpp"
#include "recording/recorder.hpp"

namespace halo {

class ReportSender {
 public:
  struct Place {
    uint64_t epoch = 0;
    uint64_t first_step = 0;
    NodeIndex self = 0;
    TopologyPtr topology;  ///< the first that has this node
    Address coordinator;
    uint64_t memory_budget = 0;
  };

  /// `world` must outlive this.
  ReportSender(const Services& services, const World& world, Place place);

  /// Batches end early enough that the next plan comes before the last step of this one is reached. Throws
  /// Corrupt.
  void follow(const wire::Plan& plan);
  /// While the node's own steps are withheld, they are only kept. Throws Corrupt.
  void withhold(bool withholds);

  /// Takes the next topology, which need not have this node. Throws Corrupt.
  void change_tree(TopologyPtr next);
  /// The parents and children with which this node still has reports or plans to exchange.
  std::vector<Address> tree_peers() const;

  /// For `row_bytes`, see wire::StepSum.
  void add_step(StepReport report, uint64_t row_bytes);
  void add_begun_step(uint64_t step);
  void add_load_report(uint64_t step, ByteView summary);
  void add_save(uint64_t step, const SaveResult& state, uint64_t memory_bytes,
                const std::optional<RecordedPart>& recorded = {});
  /// Takes a child's report. Throws Corrupt.
  void relay(const wire::Report& report);

  /// Those of the saved `step`, with which an epoch that opens there must be told them.
  void keep_globals(uint64_t step, const std::string& globals);
  std::optional<uint64_t> first_kept_step() const;
  /// The last step whose part of a save has left this node.
  uint64_t reported_save() const { return reported_save_; }
  /// It sends nothing until `restart`.
  void hold() { is_held_ = true; }
  /// Reports all steps from the topology's first once more, and the node's part of `saved_step` if that is
  /// later. Throws Corrupt.
  void restart(uint64_t epoch, TopologyPtr topology, Address coordinator, std::optional<uint64_t> saved_step);

  /// Fills in the node's own figures, as of its last step.
  void describe(NodeStatus& status) const;

 private:
  bool is_in(const Topology& tree) const { return tree.has(place_.self, id_); }
  std::vector<StepperId> sources_in(const Topology& tree) const;
  wire::StepSum sum_of(const StepReport& report);
  void keep(StepTotal& total);
  bool may_merge(uint64_t step) const;
  void merge_kept_steps();
  void send_soon();
  void send();
  void send_up(const Topology& tree, wire::Report report);
  Address parent_in(const Topology& tree) const;

  const Services& services_;
  const World& world_;
  Place place_;
  const StepperId id_ = place_.topology->stepper_of(place_.self);
  TopologyPtr earlier_;                      ///< the one before place_.topology, if this node was in it
  std::vector<wire::Report> early_reports_;  ///< from children in a tree that is not known yet
  std::optional<StepMerger> merger_;
  wire::Report batch_;
  uint64_t through_step_ = 0;
  uint64_t next_step_;  ///< the first that has not been sent
  Duration next_batch_{};
  bool timer_set_ = false;

  bool is_held_ = false, withholds_ = false;
  std::optional<uint64_t> reports_through_;  ///< see wire::Plan
  std::deque<std::string> kept_sums_;        ///< serialised, of consecutive steps
  uint64_t first_kept_step_ = next_step_;
  uint64_t unmerged_step_ = next_step_;           ///< the first of the node's own
  std::map<uint64_t, std::string> kept_globals_;  ///< of the saves at which an epoch could open
  std::optional<std::pair<uint64_t, wire::Report::SavePart>> last_part_;  ///< with its step
  uint64_t reported_save_ = 0;

  double window_compute_ = 0;
  uint64_t halo_bytes_counted_;
  NodeStatus own_;
  Lifetime lifetime_;
};

}  // namespace halo
