// A sound model that spends nearly all its time in the law of a reaction.
#include <unistd.h>

#include <halo/halo.hpp>

struct Bystander {};

struct SlowLaw {
  void setup(halo::World& world) {
    world.size = {4, 4, 4};
    const halo::Substance fuel =
        world.substance({.name = "fuel", .voxels = 4, .initial = [](halo::Vec3) { return 1.0; }});
    world.reaction({.name = "burning", .reactants = {fuel}, .law = [](auto values) {
                      usleep(2000);
                      return values[0] / 1000;
                    }});
  }

  void populate(halo::Plot& plot) const { plot.add(Bystander{}, plot.random_position()); }
  void step(halo::Self<Bystander>) const {}
};

HALO_MODEL(SlowLaw, Bystander)
