// The nodes that take part in an epoch from some step on, and the tree that they form.
//
// A node keeps its NodeIndex for as long as it takes part, and no index is given out twice in an epoch. Its
// *place* is its position in the list of nodes. That decides its parent and children, and may change.
//
// A change adds nodes or removes some, and only ones without space; or it gives the indices and places of
// some to their heirs (exchange/heirs.hpp). Reports name their senders by StepperId, so that an heir's first
// may overtake the last of the node before it. A change has a plan to itself:
//   - That plan goes down the old tree, so leaving nodes get it too. A new node is a new leaf, and its
//     parent sends it a Begin. An heir gets it from the coordinator. Later plans go down the new tree.
//   - Steps that were planned before it are reported up the old tree, and later ones up the new.
//   - A message on the new tree may overtake that plan. It names its topology, and waits until that is
//   known.
//   - The coordinator makes no further change until all have reported a step on the new tree. So nobody needs
//     more than two topologies. A further plan then names the removed nodes, and the others hang up on them.
#pragma once

#include <map>
#include <memory>

#include "cluster/tree.hpp"
#include "cluster/wire.hpp"
#include "exchange/heirs.hpp"

namespace halo {

class Topology {
 public:
  /// The first of an epoch, in which places and indices are the same. Throws Corrupt, as does the next.
  Topology(uint64_t first_step, uint32_t nodes, ReplicasPtr replicas, uint32_t copies);
  explicit Topology(const wire::Topology& message);
  /// The next, for the first `nodes` of `replicas`. Those that this one lacks get new indices, unless they
  /// are among the `heirs`, which are by name.
  Topology followed_by(uint64_t first_step, uint32_t nodes, ReplicasPtr replicas, uint32_t copies,
                       const std::map<std::string, Heir>& heirs = {}) const;
  wire::Topology encode() const;

  /// Counts an epoch's topologies from 0.
  uint64_t version() const { return version_; }
  /// The first step that is reported up this tree.
  uint64_t first_step() const { return first_step_; }
  /// By place.
  const std::vector<NodeIndex>& nodes() const { return nodes_; }
  uint32_t size() const { return static_cast<uint32_t>(nodes_.size()); }
  /// How many have been given out. It is Layout::nodes of the epoch's layouts.
  uint32_t indices() const { return indices_; }
  /// First the nodes, by place, and then the other members of the cluster.
  const ReplicasPtr& replicas() const { return replicas_; }
  /// That a save must have.
  uint32_t copies() const { return copies_; }
  bool is_on_one_machine() const;

  std::optional<NodeIndex> find(const std::string& name) const;
  bool has(NodeIndex node) const { return places_.contains(node); }
  bool has(NodeIndex node, StepperId stepper) const { return has(node) && stepper_of(node) == stepper; }
  /// These take only nodes that it has. Nothing stands for the coordinator.
  uint32_t place_of(NodeIndex node) const { return places_.at(node); }
  const Replica& replica_of(NodeIndex node) const { return (*replicas_)[place_of(node)]; }
  StepperId stepper_of(NodeIndex node) const { return steppers_[place_of(node)]; }
  std::optional<NodeIndex> parent_of(NodeIndex node) const;
  std::vector<NodeIndex> children_of(std::optional<NodeIndex> node) const;
  std::vector<StepperId> steppers_below(std::optional<NodeIndex> node) const;
  /// Its nodes that `other` lacks, or has given to heirs.
  std::vector<NodeIndex> nodes_not_in(const Topology& other) const;

  /// The same regions, with places for owners, and the reverse. Only its nodes may have space.
  Layout by_place(Layout layout) const;
  Layout by_index(Layout layout) const;

 private:
  void index_places();

  uint64_t version_ = 0, first_step_ = 0;
  std::vector<NodeIndex> nodes_;
  std::vector<StepperId> steppers_;  ///< by place
  std::map<NodeIndex, uint32_t> places_;
  uint32_t indices_ = 0, copies_ = 0;
  ReplicasPtr replicas_;
};

using TopologyPtr = std::shared_ptr<const Topology>;

/// Sends a plan from `node` to its children in `tree`. If the plan brings the topology `next`, the children
/// that join by it get their Begin.
void pass_down(Network& network, const wire::Plan& plan, std::optional<NodeIndex> node, const Topology& tree,
               const Topology* next);

/// For one save: the replicas at `places` still step, but are leaving.
ReplicasPtr with_draining_nodes(ReplicasPtr replicas, const std::vector<uint32_t>& places);

}  // namespace halo
