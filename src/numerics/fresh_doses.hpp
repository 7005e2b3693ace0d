// What reactions see of a dose, in the first sub-steps after it.
//
// Reactions read a sub-step's start, which is the last one's end. A dose comes between the two, so they would
// see all of it for a whole sub-step, however soon cells or vessels take it. While a dose is *fresh*, the
// solver therefore takes each sub-step on trial first, and reactions see only what outlasts that. The engine
// and the reference share this.
#pragma once

#include <vector>

#include "numerics/substance_rule.hpp"

namespace halo {

class FreshDoses {
 public:
  /// What is left of a dose after so many sub-steps adds under a twentieth to its yield.
  static constexpr int fresh_sub_steps = 8;

  /// For one sub-step of the advance in that step.
  FreshDoses(const World& world, const SubstanceRule& rule, const Moment& moment, int sub_step);

  /// Whether the substance is a reactant with a store, and may have a fresh dose.
  bool may_be_any() const { return has_first_level_ || !changes_.empty(); }
  /// Whether a voxel with this rate of loss, its store included, may shorten a dose enough to matter.
  bool is_fast(double removal) const { return removal > 1.1 * rule_.storage; }

  /// What the doses give to an empty voxel: those that no sub-step has followed yet, and the others.
  struct Amounts {
    double newest = 0, earlier = 0;
  };
  Amounts in(Voxel voxel, double value) const;

  /// Where the trial leads a voxel.
  struct Ends {
    double plain = 0;
    double raised = 0;  ///< if all values begin higher by `rise`
    double dosed = 0;   ///< if they begin higher by their earlier doses
  };
  static double seen(double value, double newest, Ends ends, double rise);

 private:
  struct Change {
    const detail::GridChange* change = nullptr;
    VoxelRange voxels;
    bool is_newest = false;
  };

  const World& world_;
  const SubstanceRule& rule_;
  uint64_t state_;
  std::vector<Change> changes_;
  bool has_first_level_ = false, is_first_sub_step_ = false;
};

}  // namespace halo
