// A cell's volume: its fluid, and the solids of its nucleus and its cytoplasm. Each relaxes towards a target.
#pragma once

#include "halo/halo.hpp"

namespace halo::cell {

/// The defaults are those of a grown cell, of 2,494 cubic micrometres.
struct Body {
  float radius = 8.4127F;  ///< of a sphere of this volume
  float fluid = 1870.5F;
  float nuclear_solid = 135;
  float cytoplasmic_solid = 488.5F;
  HALO_VISIBLE(radius)
  HALO_PRIVATE(fluid, nuclear_solid, cytoplasmic_solid)

  static Body of(double fluid, double nuclear_solid, double cytoplasmic_solid) {
    const double radius = halo::cbrt(3 / (4 * pi) * (fluid + nuclear_solid + cytoplasmic_solid));
    return {static_cast<float>(radius), static_cast<float>(fluid), static_cast<float>(nuclear_solid),
            static_cast<float>(cytoplasmic_solid)};
  }

  double volume() const { return double{fluid} + nuclear_solid + cytoplasmic_solid; }
  Body scaled(double factor) const {
    return of(factor * fluid, factor * nuclear_solid, factor * cytoplasmic_solid);
  }
};

/// d fluid / dt = fluid_rate * (fluid_fraction * volume - fluid), and d solid / dt = rate * (target - solid).
struct VolumeModel {
  double fluid_fraction = 0.75;
  double nuclear_solid = 135;
  double cytoplasmic_solid = 488.5;
  double fluid_rate = 0.05;
  double nuclear_rate = 0.0055;
  double cytoplasmic_rate = 0.0045;

  /// The body that has reached these targets.
  Body grown() const {
    const double solid = nuclear_solid + cytoplasmic_solid;
    return Body::of(solid * fluid_fraction / (1 - fluid_fraction), nuclear_solid, cytoplasmic_solid);
  }

  /// `size` multiplies the targets of the solids. However long the step, nothing overshoots its target.
  void advance(Body& body, double minutes, double size = 1) const {
    const auto relaxed = [&](double value, double target, double rate) {
      return value - halo::expm1(-rate * minutes) * (target - value);
    };
    const double nuclear = relaxed(body.nuclear_solid, size * nuclear_solid, nuclear_rate);
    const double cytoplasmic = relaxed(body.cytoplasmic_solid, size * cytoplasmic_solid, cytoplasmic_rate);
    const double mean_solid = (nuclear + cytoplasmic + body.nuclear_solid + body.cytoplasmic_solid) / 2;
    // The fluid's target moves with the fluid itself, which slows it by the factor 1 - fluid_fraction.
    const double dry = 1 - fluid_fraction;
    const double fluid = dry > 0 ? relaxed(body.fluid, mean_solid * fluid_fraction / dry, fluid_rate * dry)
                                 : body.fluid + fluid_rate * minutes * mean_solid;
    body = Body::of(fluid, nuclear, cytoplasmic);
  }
};

/// Splits a cell with a `body` into equal halves, which just fit into it, along a random axis.
/// The new cell has a copy of every other field. Each of the two moves by 0.21 of the old radius.
template <class Kind>
Id divide(Agent<Kind>& self) {
  const double radius = self->body.radius;
  self->body = self->body.scaled(0.5);
  const Vec3 offset = (radius - self->body.radius) * self.random_heading();
  self.move_by(-offset);
  return self.give_birth(*self, offset);
}

}  // namespace halo::cell
