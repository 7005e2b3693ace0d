// What becomes of reactions that would take more in a sub-step than a voxel holds.
//
// A law with a power below 1, a *root*, does so to a faint enough trace in any sub-step: ahead of a front,
// and as its substance runs out. It then takes what there is, and its products get only that. Other
// overdrafts fail the run, unless they are tiny. The engine and the reference share this.
#pragma once

#include <span>
#include <vector>

#include "numerics/reaction_swings.hpp"

namespace halo {

/// For one thread.
class Overdrafts {
 public:
  /// What holds for one substance in the whole grid.
  struct Stock {
    double largest = 0;        ///< of its values
    bool is_supplied = false;  ///< some voxel gains from a source, an agent, a wall or a vessel
  };

  /// The stocks are the mixture's, as are all lists here.
  Overdrafts(const World& world, const Mixture& mixture, uint64_t state, std::span<const Stock> stocks);

  /// Takes a voxel's values, and those that its reactions see. Returns what they add for each unit of time
  /// once they are slowed, or nothing if they need not be.
  std::span<const double> settle(Voxel voxel, std::span<const double> values, std::span<const double> seen);

  /// Whether some voxel had an overdraft of that substance that must fail the run.
  bool is_harmful(size_t substance) const { return is_harmful_[substance]; }

 private:
  double speed(const SubstanceRule& rule, size_t reaction, Voxel voxel, std::span<const double> levels);
  bool has_root(size_t substance, Voxel voxel, std::span<const double> seen);

  const World& world_;
  const Mixture& mixture_;
  uint64_t state_;
  std::span<const Stock> stocks_;
  std::vector<size_t> places_;  ///< of each grid, in the mixture
  std::vector<bool> is_harmful_;
  std::vector<double> speeds_, net_, reactants_;
};

}  // namespace halo
