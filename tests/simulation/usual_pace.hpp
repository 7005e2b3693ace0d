// How long a scenario takes with no faults: the yardstick for a cluster whose faults are over.
#pragma once

#include "findings.hpp"
#include "truth.hpp"

namespace halo::simulation {

struct UsualPace {
  Duration run{};     ///< from the cluster's start
  Duration encore{};  ///< the longest
};

/// Plays the scenario in a world of its own, and logs nothing.
UsualPace measure_usual_pace(const Scenario& scenario, const Truth& truth, Findings& findings);

}  // namespace halo::simulation
