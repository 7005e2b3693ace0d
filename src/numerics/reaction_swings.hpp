// Tells whether a sub-step was too long for the reactions in a voxel.
//
// Reactions are explicit, so they overshoot where their speed changes steeply with a concentration. No slope
// at one point shows that, since a sub-step may leap over the steep part. So the test starts from the move
// that the voxel has just made, and follows the next few, with its supply and its rate of loss as they were.
// One voxel cannot tell how much diffusion damps a swing, so that only makes it a *suspect*. The solver then
// takes the next sub-steps on trial, and the run fails if a suspect does swing in those.
//
// None of this changes a value, and the engine and the reference share it.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "numerics/substance_rule.hpp"

namespace halo {

/// Substances that reactions link. They have the same voxels and sub-steps.
using Mixture = std::vector<const SubstanceRule*>;

/// Those among `rules` in which something reacts.
std::vector<Mixture> mixtures_of(std::span<const SubstanceRule* const> rules);

/// Watches a value from one sub-step to the next, for four swings that do not fade.
class SwingWatch {
 public:
  /// A swing takes at most `longest` sub-steps, and lasts if it undoes over `most_undone` of the one before.
  SwingWatch(double first, int longest, double most_undone)
      : turn_(first), last_(first), longest_(longest), most_undone_(most_undone) {}

  void note(double value);
  bool is_open() const { return is_open_; }
  bool has_swung() const { return count_ == 4 && undone() > most_undone_; }
  double undone() const { return std::sqrt(swings_[3] / swings_[1]); }
  double last_swing() const { return swings_[3]; }

 private:
  double turn_, last_;
  int longest_;
  double most_undone_;
  std::array<double, 4> swings_{};
  int count_ = 0, length_ = 0;  ///< the first swing may have begun before the watch
  bool is_open_ = true;
};

struct SuspectedSwing {
  const SubstanceRule* rule = nullptr;
  Voxel voxel{};
  double factor = 0;  ///< by which the sub-steps should be shorter
  SwingWatch watch;

  /// Takes the value after one more sub-step on trial. Throws ModelFailure if it has swung, and returns
  /// whether it may yet.
  bool stays_after(double value, const World& world, uint64_t state);
};

/// For one thread.
class SwingTest {
 public:
  SwingTest(const World& world, const Mixture& mixture, uint64_t state, int sub_step);

  /// One substance's sub-step in a voxel, with the terms of its equation.
  struct Move {
    double before = 0, after = 0, gain = 0, removal = 0;
    bool is_fixed = false;
  };

  /// The moves are the mixture's.
  void check(Voxel voxel, std::span<const Move> moves, std::vector<SuspectedSwing>& suspects);

 private:
  using Levels = std::vector<double>;

  /// A reaction, with its substances as indices in the mixture.
  struct Term {
    const Reaction* reaction = nullptr;
    std::vector<size_t> reactants;
    std::vector<std::pair<size_t, int>> yields;
  };

  void react(const Levels& levels, Levels& net);
  void follow(const Levels& now, double shortening, Levels& next);
  double speed(const Term& term, const Levels& levels);
  double factor_alone(size_t substance);
  double factor_together(size_t substance);
  SwingWatch followed(size_t substance, SwingWatch watch);
  void hold_supplies(std::span<const Move> moves, bool with_diffusion);
  bool swings_slowly(size_t substance, const SwingWatch& watch);
  double late_range(size_t substance, int shortening);
  double swing_with_short_steps(size_t substance);

  const Mixture& mixture_;
  uint64_t state_;
  std::vector<Term> terms_;
  // Slow swings are looked for so many sub-steps ahead, in every `stride_`th voxel from `first_`.
  int horizon_ = 0;
  uint64_t stride_ = 1, first_ = 0;
  // Of the present voxel. A substance with no `loss_` stays as it is.
  Voxel voxel_{};
  Levels before_, after_, loss_, supply_, next_, reactants_;
};

}  // namespace halo
