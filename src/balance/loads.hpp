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
/// The sum of what lies in `box`.
Load total(const Loads& loads, const Box& box);

/// For each node, the parts of the loads that lie in its region.
std::vector<Loads> parts_by_node(const Layout& layout, const Loads& loads);

/// For each node, its region and the load in it.
std::vector<Load> loads_by_node(const Layout& layout, const Loads& loads);

/// For each of the `places`, the load in its box. The layout only speeds up the search.
Loads loads_in(const Layout& layout, const Loads& places, const Loads& loads);

/// What each node would send and receive, if `from` became `to`.
std::vector<double> bytes_carried(const Layout& from, const Layout& to, const Loads& loads);

/// The work that lies within `radius` of a region and outside it, summed over all regions.
double ghost_work(const Layout& layout, const Loads& loads, double radius);

}  // namespace halo
