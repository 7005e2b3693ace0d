// The numbers that define a substance's step, and the checks on its settings. As with grid_rule.hpp, the
// engine and the reference share these, and no arithmetic on voxels.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "numerics/multigrid_levels.hpp"

namespace halo {

struct Moment;

/// The call of World::hold that is in force, if any.
struct Holding {
  const detail::Hold* hold = nullptr;
  uint64_t state = 0;  ///< that the advance reads
  uint64_t steps_since = 0;
  uint64_t steps_since_unseen = 0;  ///< an earlier firing of it, if no advance has seen that; otherwise 0
  /// The steps of its curve for which the advance stands. Those of one firing's advances follow each other.
  uint64_t first = 0, count = 1;
};

struct SubstanceRule {
  /// Sums over the grid are taken over bricks of this many voxels a side, in a fixed order within each.
  static constexpr int32_t brick = 4;
  /// After so many cycles multigrid is given up for local corrections, which are slow but sure.
  static constexpr int most_multigrid_cycles = 100;
  /// A residual of this share of a voxel's diagonal, times the largest value, may be mere rounding error.
  static constexpr double rounding = 0x1p-48;
  /// A probe for the amplification ends when each residual is an eighth of its diagonal, or gives up when its
  /// values are so many times most_amplification().
  static constexpr double probe_excess = 0.125 / rounding, probe_overshoot = 16;
  /// A smaller total supply need not balance, since its voxels may all be rounded to 0.
  static constexpr double negligible_supply = 0x1p-800;
  /// Traces are solved for down to this share of the largest value, which is less than a molecule in a
  /// million moles. Fainter ones do not diffuse.
  static constexpr double faintest_trace = 0x1p-100;

  /// A reaction that changes the substance, and by how many units.
  struct Yield {
    size_t reaction = 0;
    int units = 0;
  };

  const SubstanceSettings* settings = nullptr;
  const GridSettings* values = nullptr;  ///< the grid that holds them
  Substance handle;
  GridRule grid;  ///< its voxels and their spacing
  FaceRules faces;
  Vec3 coupling;          ///< diffusion / spacing^2; 0 on a flat axis
  double per_volume = 0;  ///< of a voxel
  int sub_steps = 1;
  double storage = 0;       ///< 1 / a sub-step's time, or 0 if the substance is steady
  double least_fading = 0;  ///< a rate at which decay and fixed walls make any disturbance fade
  bool varying = false;     ///< it has fixed voxels, or diffusion that varies
  /// Some voxels may be cut off from others, or from any way out, so each sub-step begins with a survey.
  bool surveyed = false;
  /// Its errors outlast a sub-step: in its own store, in a reaction's products or in agents' meters.
  bool keeps_errors = false;
  /// The error, as a share of the largest value, that a voxel's residual may stand for. It is 0 if the
  /// substance keeps its errors, or has barriers.
  double allowed_error = 0;
  /// A residual of some share of each voxel's diagonal stands for an error of at most that share times the
  /// *amplification*, which is the largest x for which A(x) is the diagonal. This is a bound on it that the
  /// settings alone give. It may be infinite.
  double amplification = 0;
  int most_cycles = 500;
  std::vector<Yield> yields;
  bool is_converted = false;  ///< a reaction that uses it up has products, which would gain any overdraft
  uint32_t mixture = 0;       ///< the first grid among the substances that reactions link it to, and its own
  std::vector<Level> levels;

  /// The power of two by which factors are multiplied if the values are about `size`, lest products
  /// underflow.
  double magnifier(double size) const { return size < 0x1p-300 ? 0x1p500 : 1; }

  /// With more, rounding could hide too much of an iteration's error, and the equations are eliminated
  /// instead.
  double most_amplification() const { return settings->tolerance / (rounding / 2) / 4; }

  /// The share by which supply and demand may differ in a result, given a `bound` on the amplification. Only
  /// this tests the flow into a strong sink, whose value is far below the rounding error of the others.
  double allowed_imbalance(double bound, bool has_enclosure) const {
    return std::min(settings->tolerance / 2, keeps_errors && !has_enclosure ? 4 * rounding * bound : 1);
  }

  /// What stands for `allowed_error` after a candidate with these extremes. Agents may multiply the `lowest`
  /// value, so errors must stay below it.
  double error_allowed_by(double lowest, double size) const {
    return std::min(allowed_error, lowest / size / 4);
  }

  /// Values below this are *traces*: the rounding error of values of about `size` may be much of them, given
  /// a `bound` on the amplification. Agents and reactions may multiply them, so they are solved for again.
  static double trace_level(double size, double bound) { return size * std::min(0x1p-38 * bound, 0x1p-12); }

  /// By how much reactions that add `net` would take more than `value` in a sub-step, for each unit of time.
  double overdraft(double value, double net) const { return net < 0 ? -(storage * value + net) : 0; }
  /// Whether a voxel's `gain` has more than what reactions that add `net` leave of its `value`.
  bool is_supplied(double value, double net, double gain) const {
    return gain > std::max(storage * value + std::min(net, 0.0), 0.0);
  }
  /// So small an overdraft just empties the voxel, whatever its cause. overdrafts.hpp judges the others.
  bool is_harmless(double overdraft, double largest_value) const {
    return overdraft <= 0x1p-20 * storage * largest_value;
  }
  bool needs_settling(double overdraft, double largest_value) const {
    return is_converted ? overdraft > 0 : !is_harmless(overdraft, largest_value);
  }

  /// Whether readings heed `relative_diffusion`, among voxels where it has these extremes.
  static bool is_barrier(double least, double most) { return least <= most / 2; }
  /// Its value for a reading. That is 1 if the model's function fails, which the next advance reports.
  double relative_diffusion_to_read(Voxel voxel) const;

  // Each calls the model's function at the voxel's centre, and throws ModelFailure if that throws or gives
  // what is negative or not finite.
  double initial(Voxel voxel) const;
  double source(Voxel voxel) const;
  double relative_diffusion(Voxel voxel) const;
  std::optional<double> fixed(Voxel voxel) const;
  /// The same for a voxel that is fixed, under a hold. It also throws if a dose there has come and gone
  /// unseen.
  double held(Voxel voxel, const Holding& holding) const;
  /// Likewise, for a reaction that changes the substance.
  double law(const Reaction& reaction, std::span<const double> reactants, uint64_t state, Voxel voxel) const;

  /// For the advance in that step. Throws ModelFailure if a hold has come and gone since the last.
  Holding holding(const World& world, const Moment& moment) const;

  // These throw ModelFailure if a treatment in the step that reads `state` would be lost.
  /// The numbers are by how much a change has altered the fixed voxels and the others, in all.
  void check_change(uint64_t state, double in_fixed, double in_others) const;
  /// For the first advance after a hold's trigger has fired.
  void check_hold(uint64_t state, bool has_fixed_voxel) const;

  /// Throws std::out_of_range unless an agent may set these rates.
  void check_rates(double mass_per_time, double clearance) const;

  // All throw ModelFailure, for the step that reads `state`.
  /// Reactions take `loss` for each unit of time from a voxel that holds only `value`.
  [[noreturn]] void fail_as_overdrawn(const World& world, uint64_t state, Voxel voxel, double value,
                                      double loss) const;
  /// Its sub-steps should be shorter by that `factor`.
  [[noreturn]] void fail_as_swinging(const World& world, uint64_t state, Voxel voxel, double factor) const;
  /// It piles up somewhere. `had_demand` says whether some of it is being removed elsewhere.
  [[noreturn]] void fail_as_unsolved(uint64_t state, bool had_demand) const;
  /// The equations need elimination, and are too many for it.
  [[noreturn]] void fail_as_too_large(uint64_t state) const;
  [[noreturn]] void fail_as_out_of_range(uint64_t state) const;
};

/// One for each of the world's substances. They point into it. Throws BadInput, naming the substance or the
/// reaction and what to change.
std::vector<SubstanceRule> substance_rules(const World& world);

/// That substance's rule, or null.
const SubstanceRule* substance_of(const std::vector<SubstanceRule>& rules, uint32_t grid);

}  // namespace halo
