// g++ and clang++ make the two draws of `step` in different orders.
#include <halo/halo.hpp>

struct Walker {
  int age = 0;
  HALO_PRIVATE(age)
};

struct TwoDraws {
  double pace = 0.1;

  void parameters(halo::Parameters& parameters) { parameters.add("pace", pace, {0, 1}, "of a walker"); }

  void setup(halo::World& world) { world.size = {9, 9, 9}; }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Walker{}, plot.random_position());
  }

  void step(halo::Self<Walker> self) const {
    self.move_by(pace * self.uniform(0, 1) * self.random_direction());
  }
};

HALO_MODEL(TwoDraws, Walker)
