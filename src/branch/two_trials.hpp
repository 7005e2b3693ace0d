// Steps two models side by side, to see whether they differ. See journal/past-treatments.md.
#pragma once

#include "local/trial.hpp"

namespace halo {

/// Of agents and voxels, over all steps of a trial.
inline constexpr uint64_t updates_compared_singly = uint64_t{1} << 22;
inline constexpr uint64_t updates_always_tried = uint64_t{1} << 24;

/// How far two models, or a model and a saved run, are known to make the same states.
struct Agreement {
  uint64_t last_state = 0;
  bool has_parted = false;  ///< some later state is known to differ
};

/// Their states are compared in every step while that is cheap.
class TwoTrials {
 public:
  TwoTrials(const ModelPtr& one, const ModelPtr& other, const TrialStart& start, const TrialRoom& room)
      : ours(one, start, room, 2), theirs(other, start, room, 2), agreement{start.step} {}

  /// Goes some way towards `last_step`. A model that fails there has parted from the other. Throws
  /// ShortOfMemory.
  void step_towards(uint64_t last_step);

  Trial ours, theirs;
  Agreement agreement;

 private:
  uint64_t steps_ = 0;
};

/// A model with and without one change. They are loaded only in a trial's process.
struct ModelChange {
  std::function<ModelPtr()> with, without;
};

/// The steps that would follow a saved state. One that is too large for this machine is tried in windows,
/// which can show an effect, but not rule one out.
class StepsToCome {
 public:
  /// The models of all changes must number things as `model` does. `state` and `room` must outlive this.
  StepsToCome(std::shared_ptr<SavedRun> run, const Manifest& state, ModelPtr model, Seed seed,
              const TrialRoom& room);

  /// Whether the change is seen to have an effect up to that step. The whole state gets those updates.
  bool show_effect(const ModelChange& change, uint64_t last_step, uint64_t most_updates);

 private:
  /// Nothing if memory runs out.
  std::optional<bool> whole_shows_effect(const ModelChange& change, uint64_t last_step,
                                         uint64_t most_updates) const;
  bool windows_show_effect(const ModelChange& change, uint64_t last_step) const;

  std::shared_ptr<SavedRun> run_;
  const Manifest& state_;
  ModelPtr model_;
  Seed seed_;
  const TrialRoom& room_;
  std::optional<TrialStart> whole_;  ///< if it fits
};

}  // namespace halo
