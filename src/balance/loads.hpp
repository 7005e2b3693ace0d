// The whole cluster's load as evenly filled boxes, and what any layout would make of it.
#pragma once

#include <vector>

#include "space/layout.hpp"

namespace halo {

struct Load {
  Box box;
  double work = 0;  ///< seconds of one thread, for one step
  double bytes = 0;
  double agents = 0;

  /// The part that lies in `within`; all zeros if there is none.
  Load clipped(const Box& within) const;
};

using Loads = std::vector<Load>;

double total(const Loads& loads, double Load::*amount);

/// For each node, its region and the load in it.
std::vector<Load> loads_by_node(const Layout& layout, const Loads& loads);

/// For each of the `places`, the load in its box. The layout only speeds up the search.
Loads loads_in(const Layout& layout, const Loads& places, const Loads& loads);

/// The most that any node would send and receive, if `from` became `to`.
double most_bytes_moved(const Layout& from, const Layout& to, const Loads& loads);

}  // namespace halo
