// Puts the balancer's load reports and layouts into an epoch's plans, and brings it the load reports'
// results.
//
// While nodes join or leave, a Resize moves the cuts in the balancer's place. Both know the nodes by their
// places in the topology, and the plans by their indices.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "balance/balancer.hpp"
#include "cluster/topology.hpp"
#include "space/layout_path.hpp"

namespace halo {

class BalanceControl {
 public:
  /// `domain` must outlive this.
  BalanceControl(const Domain& domain, TopologyPtr topology, std::vector<Capacity> nodes,
                 const RunDefinition& definition, Layout layout, std::optional<MachineSpeeds> speeds);

  /// For an epoch that adopts steppers: goes on from the layouts that they have been told. Throws Corrupt.
  void take_over(const wire::Agenda& agenda);

  /// Adds what is to happen after `from_step`, up to the plan's end.
  void add_to(wire::Plan& plan, uint64_t from_step, uint64_t final_step, double step_seconds);

  /// Throws Corrupt.
  void take(const wire::Report::LoadReport& part, uint64_t last_step, uint64_t planned_step);
  /// Takes every step in turn, with its wall time. Returns how many changes of layout began in it.
  uint64_t note(uint64_t step, double seconds);

  /// It goes out with the next plan.
  void change(LayoutChange change);
  /// While frozen, it plans no further change of layout.
  void freeze(bool frozen) { frozen_ = frozen; }
  const LayoutPath& path() const { return path_; }
  /// Where the changes that have been planned lead, and the step in which they end.
  const Layout& last_layout() const { return path_.last(); }
  uint64_t last_step() const { return path_.last_step(); }
  /// Nodes that are new get space. If there are any, all changes must end before the topology begins.
  void change_nodes(TopologyPtr topology, std::vector<Capacity> nodes, MachineSpeeds speeds);
  /// These nodes are to give up their space, and no others.
  void vacate(std::set<NodeIndex> nodes) { leaving_ = std::move(nodes); }
  /// See Resize::hurry.
  void hurry(bool hurried) { hurried_ = hurried; }
  /// Whether nodes have begun to join or leave, at any time in the epoch.
  bool has_resized() const { return has_resized_; }
  /// Whether leaving nodes keep their space for now, because the others lack the memory.
  bool lacks_room() const { return lacks_room_; }
  /// Whether the others have the memory, and yet no incremental move of the cuts fits in it.
  bool is_stuck() const { return resize_ && resize_->is_stuck(); }

  /// Whether the cuts begin to move incrementally for a join or a drain in this step.
  bool begins_resize(uint64_t step) const { return step == first_leg_step_; }

  /// The layout of the step last noted.
  const Layout& layout() const { return *noted_; }
  const Balancer& balancer() const { return balancer_; }
  /// Whether the balancer is pressed, and it is the balancer that moves the cuts.
  bool is_pressed() const { return balancer_.is_pressed() && random_every_ == 0 && !is_resizing(); }
  bool is_resizing() const { return resize_ || !leaving_.empty(); }
  /// If not 0, no layout fits any longer; see Advice.
  uint64_t bytes_needed() const { return bytes_needed_; }
  /// The bytes of state that the nodes can hold which are not leaving.
  double staying_room() const;

 private:
  struct OpenLoadReport {
    LoadReport load_report;
    size_t missing_parts = 0;
  };

  void add_random_layouts(uint64_t from_step, uint64_t through_step);
  void review_resize(const LoadReport& load_report);
  Advice advise(const LoadReport& load_report, uint64_t planned_step);
  uint64_t steps_between_load_reports(double step_seconds) const;

  const Domain& domain_;
  uint64_t random_every_;
  uint64_t seed_;
  TopologyPtr topology_;
  std::vector<Capacity> nodes_;
  Balancer::Settings settings_;
  Balancer balancer_;
  std::optional<Resize> resize_;            ///< until a load report shows the state after it
  std::optional<uint64_t> first_leg_step_;  ///< of the latest
  std::set<NodeIndex> leaving_;
  bool frozen_ = false, hurried_ = false, lacks_room_ = false, has_resized_ = false;
  LayoutPath path_;
  std::shared_ptr<const Layout> noted_;
  std::vector<LayoutChange> unsent_;

  uint64_t adopted_step_ = 0;  ///< load reports up to this one were asked for by an earlier epoch
  uint64_t load_report_step_;  ///< the last that has been planned
  std::map<uint64_t, OpenLoadReport> load_reports_;
  uint64_t bytes_needed_ = 0;
};

}  // namespace halo
