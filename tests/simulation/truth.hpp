// What the reference says of every step of a scenario.
#pragma once

#include "reference/reference.hpp"
#include "scenario.hpp"

namespace halo::simulation {

/// Of some recorded rows, in any order.
struct RowSum {
  uint64_t rows = 0, hashes = 0;

  void operator+=(const RowSum& other) { rows += other.rows, hashes += other.hashes; }
  bool operator==(const RowSum&) const = default;
};
/// Adds each row of a plain chunk to the sum of its step.
void add_rows(const RecordPlan& plan, const Bytes& chunk, std::map<uint64_t, RowSum>& sums,
              bool only_frames = false);

struct Truth {
  struct State {
    LedgerRow row;
    std::string digest;
    RowSum recorded, frames;  ///< the second are among the first
  };

  explicit Truth(const Scenario& scenario);

  ModelPtr model;
  uint64_t seed;
  RecordPlanPtr record_plan;  ///< null if the scenario records nothing
  /// Stands for the plug-in, so that a thousand nodes can share one loaded model.
  Bytes plugin;
  uint64_t first_step = 0;
  std::vector<Bytes> first_chunks;  ///< if the scenario imports them
  std::vector<State> states;        ///< by step
};

}  // namespace halo::simulation
