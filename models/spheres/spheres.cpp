// Soft spheres that push each other apart and jiggle: the stand-in for speed and scale.
#include "sphere_box.hpp"

struct Spheres : SphereBox<Sphere> {
  halo::PairSum overlap_energy;
  halo::Observable energy;

  void setup(halo::World& world) {
    SphereBox::setup(world);
    energy = world.sum("energy");
    overlap_energy = world.pair_sum({.largest_term = 2.5});
    add_term(world, overlap_energy, [](const auto& pair) {
      const auto overlap = 1 - pair.distance;
      return 2.5F * overlap * overlap;
    });
  }

  void step(lanes::Agents<Sphere> auto& self) const {
    self.move_by(jostle(self));
    if (self.step_for_pacing() == 100 || self.step_for_pacing() == 200)
      self.observe(energy, self.sum(overlap_energy).number);
  }
};

HALO_MODEL(Spheres, Sphere)
