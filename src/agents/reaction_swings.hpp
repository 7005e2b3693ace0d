// Tells whether a sub-step was too long for the reactions in a voxel.
//
// Reactions are explicit, so they overshoot where their speed changes steeply with a concentration. No slope
// at one point shows that, since a sub-step may leap over the steep part. So the test starts from the move
// that the voxel has just made, and follows the next few, with all but reactions and decay as they were.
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

  /// The values are the mixture's, round a sub-step. Throws ModelFailure if one of them swings.
  void check(Voxel voxel, const std::vector<double>& before, const std::vector<double>& after);

 private:
  using Levels = std::vector<double>;

  /// A reaction, with its substances as indices in the mixture.
  struct Term {
    const Reaction* reaction = nullptr;
    std::vector<size_t> reactants;
    std::vector<std::pair<size_t, int>> yields;
  };

  void follow(Voxel voxel, const Levels& before, const Levels& now, Levels& next);
  double speed(const Term& term, Voxel voxel, const Levels& levels);
  void check_alone(Voxel voxel, size_t substance, const Levels& before, const Levels& after);
  void check_together(Voxel voxel, size_t substance, Levels before, Levels now);

  const World& world_;
  const Mixture& mixture_;
  uint64_t state_;
  std::vector<Term> terms_;
  Levels next_, reactants_;
};

}  // namespace halo
