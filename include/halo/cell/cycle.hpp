// The cell cycle: a ring of phases, one of which ends in a division.
#pragma once

#include <vector>

#include "halo/cell/rounding.hpp"

namespace halo::cell {

struct Cycle {
  uint8_t phase = 0;
  float elapsed = 0;  ///< in this phase
  HALO_FIELDS(phase, elapsed)
};

struct Phase {
  double minutes = 0;    ///< its mean length
  bool fixed = false;    ///< it has exactly that length; otherwise the cell leaves it at a constant rate
  double size = 1;       ///< what the cell grows towards, in grown cells
  bool divides = false;  ///< at its end
};

struct CycleModel {
  std::vector<Phase> phases;

  // With apoptosis at 0.00319 an hour, a population with any of these grows by 3 to 4% an hour.

  /// One phase.
  static CycleModel live(double minutes = 60 / 0.0432) { return {{{.minutes = minutes, .divides = true}}}; }
  /// Ki67-negative and Ki67-positive.
  static CycleModel ki67_basic() { return {{{4.59 * 60}, {15.5 * 60, true, 2, true}}}; }
  /// Ki67-negative, and Ki67-positive before and after the division.
  static CycleModel ki67_advanced() { return {{{3.62 * 60}, {13 * 60, true, 2, true}, {2.5 * 60, true}}}; }
  /// G0/G1, S, G2 and M.
  static CycleModel flow_cytometry() {
    return {{{4.98 * 60}, {8 * 60, false, 2}, {4 * 60, false, 2}, {60, false, 2, true}}};
  }

  /// Returns true if the cell is to divide now. `entry` multiplies the pace of the first phase; 0 arrests it.
  bool advance(Cycle& cycle, Random& random, double minutes, double entry = 1) const {
    const Phase& phase = phases.at(cycle.phase);
    const double progress = cycle.phase == 0 ? entry * minutes : minutes;
    cycle.elapsed = phase.fixed ? add_without_drift(cycle.elapsed, progress, random)
                                : cycle.elapsed + static_cast<float>(progress);
    // A fixed phase ends at the step that is nearest to its length, and the next phase makes up the
    // difference.
    const bool ends = phase.fixed ? progress > 0 && cycle.elapsed + progress / 2 >= phase.minutes
                                  : random.chance(progress / phase.minutes);
    if (!ends) return false;
    cycle = {static_cast<uint8_t>((cycle.phase + 1) % phases.size()),
             phase.fixed ? static_cast<float>(cycle.elapsed - phase.minutes) : 0};
    return phase.divides;
  }

  double size(const Cycle& cycle) const { return phases.at(cycle.phase).size; }
};

}  // namespace halo::cell
