// Checks part of a run that no one machine could hold, by recomputing a window of space.
//
// In one step, nothing farther away than influence_per_step can affect a place. So the state in a window
// follows from the state n steps earlier in the window grown by n times that. The reference steps this
// part alone, and sheds a layer with each step. Agents too near the edge to see all that they should do not
// act, so no rule is ever run on a state that the real run did not have.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/seed.hpp"

namespace halo {

/// Infinite if the model declares no longest move, or has a substance.
double influence_per_step(const Model& model);

/// The points within `reach` of `centre` on every axis, also round periodic walls. No two boxes overlap.
std::vector<Box> cube_around(const Domain& domain, Vec3 centre, double reach);

/// Calls `take` once for each chunk of one state that touches `boxes`.
using ChunkSource =
    std::function<void(const std::vector<Box>& boxes, const std::function<void(ByteView chunk)>& take)>;

/// Two states of one run.
struct Stretch {
  ModelPtr model;
  Seed seed;
  uint64_t from_step = 0, to_step = 0;
  ChunkSource earlier;  ///< a save or an import; none for the model's own first state
  ChunkSource later;
  /// The ledger's numbers for each state after the earlier. Only a model with readings needs them.
  std::map<uint64_t, std::vector<double>> observed;
  std::function<void()> stepped = [] {};  ///< called after each step of each window
};

struct SampleWindow {
  Vec3 centre;
  double half_side = 0;
  /// If this is narrower than influence can cross, agents on its edge act on what they can see, and a
  /// difference or a ModelFailure may be the margin's fault.
  double margin = 0;
  /// Rather than hold more agents than this, the check throws BadInput.
  uint64_t most_agents = UINT64_MAX;
};

struct WindowResult {
  uint64_t agents = 0, agent_messages = 0, voxels = 0;  ///< that the later state has in the window
  uint64_t updates = 0;                                 ///< that the reference made
  std::string difference;                               ///< the first; empty if every bit agrees
};

/// Throws Corrupt for a bad chunk, and whatever the sources throw.
WindowResult check_window(const Stretch& stretch, const SampleWindow& window);

}  // namespace halo
