// The part of a state that belongs to no place: observed values that are still to be read, and the steps in
// which conditions were met. From them follows what every rule is told in a step.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/observations.hpp"
#include "agents/seed.hpp"

namespace halo {

/// What holds for the whole world in one step.
struct Moment {
  uint64_t step = 0;  ///< the state that is read
  std::vector<double> readings;
  std::vector<uint64_t> met_in;  ///< for each condition; Trigger::never if it has not been met yet

  bool fires(const Trigger& trigger) const { return trigger.steps_since(step, met_in.data()) == 0; }
  /// As the model declares it for one kind in this step.
  double longest_move(const World& world, uint32_t kind) const;
  /// Whether the state that this step makes is the run's last.
  bool ends_run(const World& world) const;
};

/// Moments may be taken as far ahead of the observations as the shortest lag.
class Feedback {
 public:
  /// `values` are those of state `state`, as unpack() has checked them. `world` must outlive this.
  Feedback(const World& world, uint64_t state, std::span<const GlobalValue> values);

  /// Takes the ledger's numbers for the next state. Throws Corrupt if they are not this model's.
  void observe(std::span<const double> numbers);
  /// Those of the last state that was observed.
  std::vector<GlobalValue> values() const;

  /// The last state that can be made from what has been observed.
  uint64_t horizon() const;
  /// Of the step after that of the last call. It must make a state within the horizon.
  Moment next_moment();

 private:
  const GlobalValue* find(const detail::ReadingSpec& reading) const;

  const World& world_;
  uint64_t state_, next_step_;
  std::vector<std::deque<GlobalValue>> observed_;  ///< for each observable, by rising step
  std::vector<uint64_t> met_in_;
};

/// Whether the step that made `state`, which has these global values, ended the run.
bool is_last_state(const World& world, uint64_t state, std::span<const GlobalValue> values);

/// For a person.
std::string name_of(const World& world, const GlobalValue& global);

/// Calls the additions that fire, for their plots that may put an agent in one of `boxes`.
/// Throws ModelFailure.
void add_agents(const Model& model, Seed seed, const Moment& moment, const std::vector<Box>& boxes,
                detail::Nursery& nursery);

/// Those whose centres are in its box, faces included.
VoxelRange voxels_changed(const World& world, const detail::GridChange& change);
/// What a change of a grid makes of one voxel's value. Throws ModelFailure.
double changed_value(const World& world, const detail::GridChange& change, uint64_t step, double value,
                     Vec3 centre);

}  // namespace halo
