// What the reference says of every step of a scenario.
#pragma once

#include "reference/reference.hpp"
#include "scenario.hpp"

namespace halo::simulation {

struct Truth {
  struct State {
    LedgerRow row;
    std::string digest;
  };

  explicit Truth(const Scenario& scenario);

  ModelPtr model;
  /// Stands for the plug-in, so that a thousand nodes can share one loaded model.
  Bytes plugin;
  uint64_t first_step = 0;
  std::vector<Bytes> first_chunks;  ///< if the scenario imports them
  std::vector<State> states;        ///< by step
};

}  // namespace halo::simulation
