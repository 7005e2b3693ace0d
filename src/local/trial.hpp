// Computes steps of a saved run again, or steps that might follow, to see what a model does in them.
//
// No run has had that model in those steps, so it may crash or never end. Trials are therefore made in a
// child process, which cannot read the saved run. See journal/past-treatments.md.
#pragma once

#include "host/machine.hpp"
#include "local/unsaved_run.hpp"
#include "output/saved_run.hpp"

namespace halo {

struct TrialStart {
  Seed seed;
  uint64_t step = 0;
  double meter_reach = 0;
  std::optional<std::vector<Bytes>> chunks;  ///< nothing for the model's own first state
};

/// What trials of one model, with about so many agents, may take of this machine.
class TrialRoom {
 public:
  TrialRoom(const World& world, uint64_t agents, MachineShare share);

  /// Whether so many states may fit in its memory at once.
  bool holds(int states) const { return states * state_bytes_ < static_cast<double>(most_bytes_); }
  uint64_t most_bytes() const { return most_bytes_; }
  /// Of agents and voxels, in a step with so many agents. Even an empty step counts for some.
  uint64_t updates_in_step(uint64_t agents) const { return std::max<uint64_t>(agents + voxels_, 256); }

 private:
  friend class Trial;

  uint64_t voxels_ = 0, most_bytes_ = 0, agents_ = 0;
  double state_bytes_ = 0;
  size_t threads_ = 1;
};

/// A state of `run`, as `model` numbers it. Throws if it cannot be read.
TrialStart start_at(const std::shared_ptr<SavedRun>& run, const Manifest& state, const ModelPtr& model);
/// Nothing if `run` was given its first state, and that is gone, as it is from an archive.
std::optional<TrialStart> beginning_of(const std::shared_ptr<SavedRun>& run, const ModelPtr& model);

class Trial : public UnsavedRun {
 public:
  /// It is one of `trials` that share the room's memory. Both `start` and `room` must outlive it.
  Trial(const ModelPtr& model, const TrialStart& start, const TrialRoom& room, int trials = 1);

  uint64_t most_updates = UINT64_MAX;  ///< it fails beyond them
  uint64_t updates = 0, most_agents = 0;
  uint64_t observed = 0;  ///< a checksum of all observables so far
};

/// In a trial's process, which ends unless this is called again in time.
void allow_step_of(uint64_t updates);

/// What `trials` returns in a child process. Nothing if it throws, crashes, or does not end a step.
std::optional<std::string> try_apart(const std::function<std::string()>& trials);

}  // namespace halo
