// Tells whether a sub-step was too long for the reactions in a voxel.
//
// Reactions are explicit, so they overshoot where their speed changes steeply with a concentration. No slope
// at one point shows that, since a sub-step may leap over the steep part. So the test starts from the move
// that the voxel has just made, and follows the next few, with its supply and its rate of loss as they were.
// It changes no value, and the engine and the reference share it.
#pragma once

#include <span>
#include <vector>

#include "agents/substance_rule.hpp"

namespace halo {

/// Substances that reactions link. They have the same voxels and sub-steps.
using Mixture = std::vector<const SubstanceRule*>;

/// Those among `rules` in which something reacts.
std::vector<Mixture> mixtures_of(std::span<const SubstanceRule* const> rules);

/// For one thread.
class SwingTest {
 public:
  SwingTest(const World& world, const Mixture& mixture, uint64_t state);

  /// One substance's sub-step in a voxel, with the terms of its equation.
  struct Move {
    double before = 0, after = 0, gain = 0, removal = 0;
    bool is_fixed = false;
  };

  /// The moves are the mixture's. Throws ModelFailure if one of them swings.
  void check(Voxel voxel, std::span<const Move> moves);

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
  void check_alone(size_t substance);
  void check_together(size_t substance);
  double swing_with_short_steps(size_t substance);

  const World& world_;
  const Mixture& mixture_;
  uint64_t state_;
  std::vector<Term> terms_;
  // Of the present voxel. A substance with no `loss_` stays as it is.
  Voxel voxel_{};
  Levels before_, after_, loss_, supply_, next_, reactants_;
};

}  // namespace halo
