// What the coordinator's plans ask of one node, step by step.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "agents/feedback.hpp"
#include "exchange/heirs.hpp"
#include "space/layout_path.hpp"

namespace halo {

/// How far a node may go, and what it must do on the way. Every node gets the same plans in the same
/// order. What is to happen at a step is in the first plan that reaches that step, or in an earlier one.
struct Plan {
  uint64_t through_step = 0;
  std::vector<uint64_t> snapshots;  ///< states to copy out for a save
  std::vector<LayoutChange> layouts;
  std::vector<uint64_t> load_reports;  ///< states at which to tell the blocks' loads
  std::vector<Moment> moments;         ///< of every step, if the model has readings
  /// States, and the peers whose frames for them must depend on no earlier one. Nor may the solver's.
  std::vector<std::pair<uint64_t, NodeIndex>> key_frames;
  std::optional<std::vector<Heir>> heirs;  ///< all that need frames, if that has changed
  std::vector<TakeOver> take_overs;
  std::optional<uint64_t> reached_step;  ///< by all nodes
  uint64_t stored_step = 0;              ///< no recovery that needs the logs will begin before it
};

/// All plans so far. What has been done is taken out.
struct Agenda {
  LayoutPath layouts;
  uint64_t through_step = 0;
  std::set<uint64_t> snapshots, load_reports;
  std::map<uint64_t, Moment> moments;
  std::multimap<uint64_t, NodeIndex> key_frames;

  Moment take_moment(uint64_t step) {
    auto known = moments.extract(step);
    return known ? std::move(known.mapped()) : Moment{step};
  }

  /// Throws Corrupt.
  void add(const Plan& plan) {
    for (const Moment& moment : plan.moments) moments[moment.step] = moment;
    through_step = std::max(through_step, plan.through_step);
    snapshots.insert(plan.snapshots.begin(), plan.snapshots.end());
    load_reports.insert(plan.load_reports.begin(), plan.load_reports.end());
    key_frames.insert(plan.key_frames.begin(), plan.key_frames.end());
    for (const LayoutChange& change : plan.layouts) layouts.add(change);
  }
};

}  // namespace halo
