// How long a scenario takes with no faults: the yardstick for a cluster whose faults are over.
#pragma once

#include "cluster.hpp"
#include "findings.hpp"
#include "truth.hpp"

namespace halo::simulation {

/// A task or a frame takes up to a second, so that a run cannot slip through between two failures.
enum class Drag : uint8_t { none, processors, frames };
void put_under(Drag drag, Cluster& cluster, const Scenario& scenario);

struct UsualPace {
  Duration run{};     ///< from the cluster's start
  Duration encore{};  ///< the longest
  Duration gap{};     ///< the longest between two saved steps of the run
};

/// Plays the scenario in a world of its own, and logs nothing. Under a drag it plays one encore.
UsualPace measure_usual_pace(const Scenario& scenario, const Truth& truth, Findings& findings,
                             Drag drag = Drag::none);

}  // namespace halo::simulation
