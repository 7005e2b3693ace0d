// The whole cluster's load as evenly filled boxes, and what any layout would make of it.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "balance/capacity.hpp"
#include "space/layout.hpp"

namespace halo {

struct Load {
  Box box;
  double work = 0;  ///< seconds for one step, of one thread of speed 1
  double bytes = 0;
  double agents = 0;
  double growth = 0;    ///< of the logarithm of `agents`, in one step
  NodeIndex owner = 0;  ///< when it was measured

  /// The part that lies in `within`; all zeros if there is none.
  Load clipped(const Box& within) const;
};

using Loads = std::vector<Load>;

/// Calls visit(leaf's index) for each leaf that overlaps `box`.
template <class Visit>
void for_each_leaf_in(const BoxTree& tree, const Box& box, Visit&& visit,
                      BoxTree::Index from = BoxTree::root) {
  const BoxTree::Branch& branch = tree[from];
  if (branch.leaf()) return visit(from);
  if (box.low[branch.axis] < branch.cut) for_each_leaf_in(tree, box, visit, branch.lower);
  if (box.high[branch.axis] > branch.cut) for_each_leaf_in(tree, box, visit, branch.lower + 1);
}

/// The loads in each leaf, by the leaf's index.
std::vector<Loads> loads_by_leaf(const BoxTree& tree, const Loads& loads);

double total(const Loads& loads, double Load::*amount);

/// What one node would have under a layout.
struct Burden {
  double work = 0;
  double ghost_work = 0;  ///< what its ghosts cost their owners
  double bytes = 0;
  double bytes_in = 0, bytes_out = 0;  ///< in the hand-over
  size_t boxes = 0;
};

std::vector<Burden> burdens(const Layout& layout, const Loads& loads, double radius);

}  // namespace halo
