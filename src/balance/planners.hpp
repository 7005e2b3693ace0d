// Ways to turn loads into a layout. None asks whether the move is worth its cost: the Balancer does.
#pragma once

#include <span>

#include "balance/capacity.hpp"
#include "balance/loads.hpp"

namespace halo {

struct Situation {
  /// Planners fill no node's memory further than this, unless the whole cluster is fuller.
  static constexpr double planned_fill = 0.75;

  const Layout& layout;
  const Loads& loads;
  std::span<const Capacity> nodes;

  double most_bytes(NodeIndex node) const {
    return planned_fill * static_cast<double>(nodes[node].memory_bytes);
  }
  /// A step's seconds if all nodes took equally long.
  double even_seconds() const {
    double power = 0;
    for (const Capacity& node : nodes) power += node.power();
    return total(loads, &Load::work) / power;
  }
};

using Planner = Layout (*)(const Situation&);

/// Keeps the order and the axes of the cuts, and shifts each no further than it must. Every node ends with
/// one box, grown from the heaviest that it had.
Layout shift_cuts(const Situation& situation);

/// Makes all cuts anew: one compact box for each node, near its old place. Most agents move.
Layout cut_afresh(const Situation& situation);

/// Overloaded nodes cut up their costliest boxes and hand pieces to the idlest nodes, wherever those are.
/// Moves only the excess, but regions fray.
Layout hand_out_boxes(const Situation& situation);

}  // namespace halo
