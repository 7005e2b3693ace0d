// Crawling: a walk that keeps its direction for a while, and may be biased, for example up a gradient.
#pragma once

#include "halo/halo.hpp"

namespace halo::cell {

struct Motility {
  Vec3f heading;  ///< of length 1, or zero before the first step
  HALO_FIELDS(heading)
};

struct MotilityModel {
  double speed = 1;
  double persistence = 1;  ///< the mean time between turns
  double bias = 0.5;       ///< 0 for a random walk, 1 to go straight for the goal

  /// Lets `minutes` pass, and returns the cell's velocity. `goal()` gives a direction, and is called only at
  /// a turn.
  template <class Kind>
  Vec3 crawl(Agent<Kind>& self, Motility& motility, double minutes, auto goal) const {
    if (motility.heading == Vec3f{} || self.chance(minutes / persistence)) {
      const Vec3 wander = self.random_heading();
      motility.heading = narrow(unit(bias * unit(goal()) + (1 - bias) * wander));
    }
    return speed * widen(motility.heading);
  }

  /// With no goal.
  template <class Kind>
  Vec3 wander(Agent<Kind>& self, Motility& motility, double minutes) const {
    return crawl(self, motility, minutes, [] { return Vec3{}; });
  }

  /// Towards more of a Substance or a Grid, or with a `sign` of -1 away from it.
  template <class Kind>
  Vec3 chemotaxis(Agent<Kind>& self, Motility& motility, double minutes, auto substance,
                  double sign = 1) const {
    return crawl(self, motility, minutes, [&] { return sign * self.gradient(substance); });
  }
};

}  // namespace halo::cell
