// Who takes part in an epoch, who is on the way in or out, and the tree down which its plans go.
//
// The nodes change in one way only: `change` names those that step from a planned step on. The change is then
// *under way*, with two trees, until `finish_change`. cluster/topology.hpp says why that is right, and
// resizer.hpp has the stages of a join and of a drain.
#pragma once

#include <optional>
#include <set>

#include "cluster/coordinator/epochs/hand_overs.hpp"
#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/topology.hpp"

namespace halo {

class Roster {
 public:
  Roster(TopologyPtr topology, const std::vector<Capacity>& capacities);

  /// The latest.
  const TopologyPtr& topology() const { return topology_; }
  /// The one up whose tree that step is reported.
  const Topology& topology_at(uint64_t step) const;
  /// By place.
  std::vector<std::string> names() const;
  /// Of all nodes together.
  double memory_budget() const { return memory_budget_; }
  /// Whether the node is a child of the coordinator, in a tree that is in use.
  bool sends_to(const Address& node) const;

  /// While newcomers are expected, they wait for a stored state of `step` or later. A second call names no
  /// later step.
  void expect_newcomers(uint64_t step) { step_for_newcomers_ = step_for_newcomers_.value_or(step); }
  void expect_no_newcomers() { step_for_newcomers_.reset(); }
  bool expects_newcomers() const { return step_for_newcomers_.has_value(); }
  /// A newcomer that fails ends the epoch. It must not cost the steps before it came, so those are stored
  /// first.
  bool newcomers_await_save(uint64_t stored_step) const { return stored_step < step_for_newcomers_; }

  /// The first are to give up their space, and no others. The second are to go with theirs. Returns whether
  /// any of them was to stay until now.
  bool set_leaving(const std::set<std::string>& names, const std::set<std::string>& with_space = {});
  const std::set<NodeIndex>& leaving() const { return leaving_; }
  bool is_leaving(const std::string& name) const;
  /// A node that waits for its heir does not stay, even while the others cannot do without it.
  NodeIndex first_staying() const;
  /// Those of the leaving nodes, of both sorts. None if the other nodes are too few for the copies, as they
  /// may be on one machine.
  std::vector<uint32_t> places_without_copies() const;
  /// These nodes have no space, and so have recorded nothing after `step`. The first such call counts.
  void note_vacated(const std::vector<std::string>& names, uint64_t step);
  /// Recorded rows wait on their node until a save. If the node left before that, the segment would lack
  /// them.
  bool vacated_await_save(uint64_t stored_step) const { return stored_step < vacated_step_; }

  HandOvers& hand_overs() { return hand_overs_; }
  const HandOvers& hand_overs() const { return hand_overs_; }
  /// An heir is told only one topology.
  bool heirs_await_save() const { return hand_overs_.any_in(HandOver::Stage::awaits_plan) && !earlier_; }
  void note_deadlines(bool any) { has_deadlines_ = any; }
  bool has_deadlines() const { return has_deadlines_; }
  /// Whether somebody is waiting for each save to end.
  bool hurries_saves() const { return has_deadlines_ || !hand_overs_.all().empty(); }

  /// From `first_step` on, `team` steps. No other change may be under way. Heirs in the team take over.
  void change(uint64_t first_step, const Team& team);
  /// The topology before the change that is under way, or null if none is.
  const TopologyPtr& earlier() const { return earlier_; }
  /// Nothing can come up the earlier tree any longer. Returns the nodes that only it had.
  Replicas finish_change();

 private:
  TopologyPtr topology_, earlier_;
  double memory_budget_;
  std::optional<uint64_t> step_for_newcomers_;
  std::set<NodeIndex> leaving_;
  std::set<NodeIndex> going_;  ///< those, and the ones that keep their space
  HandOvers hand_overs_;
  bool has_deadlines_ = false;
  std::vector<std::string> vacated_;
  uint64_t vacated_step_ = 0;
};

}  // namespace halo
