// A drug that enters from a vessel, which is the slab x < 10. One cell sits in it, and one further out.
#include <halo/halo.hpp>

struct Cell {};

struct Dosed {
  enum Route : uint8_t { hold, curve, pulse, into_vessel, everywhere, cells, none, ramp };
  Route route = hold;
  double dose = 10, vessel_width = 10, wander = 0;
  int at = 5, again = 0, every = 1;
  bool reacts = false;
  halo::Substance drug;
  halo::Observable in_vessel, outside, alive;

  void parameters(halo::Parameters& parameters) {
    parameters.add("route", route,
                   {"hold", "curve", "pulse", "into_vessel", "everywhere", "cells", "none", "ramp"}, "");
    parameters.add("dose", dose, {0, 100}, "");
    parameters.add("vessel_width", vessel_width, {0, 100}, "");
    parameters.add("wander", wander, {0, 1}, "has nothing to do with the treatment");
    parameters.add("at", at, {0, 1000}, "the step of the treatment");
    parameters.add("again", again, {0, 1000}, "if not 0, it is given again so many steps later");
    parameters.add("every", every, {1, 100}, "of the substance");
    parameters.add("reacts", reacts, "`at` counts from a condition, which is met in step 1");
  }

  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    world.longest_move = 2;
    drug = world.substance({.name = "drug",
                            .voxels = 10,
                            .diffusion = 1e4,
                            .every = every,
                            .tolerance = 1e-6,
                            .fixed = [this](halo::Vec3 place) {
                              return place.x < vessel_width ? std::optional(0.0) : std::nullopt;
                            }});
    in_vessel = world.max("in_vessel");
    outside = world.max("outside");
    alive = world.count("alive");
    const halo::Trigger first =
        reacts ? world.when(world.reading(alive, 1) > 0).after(at) : halo::at_step(at);
    treat(world, first);
    if (again != 0) treat(world, first.after(again));
  }

  void treat(halo::World& world, halo::Trigger trigger) const {
    const halo::Box all{{}, world.size};
    if (route == hold || route == pulse) world.hold(trigger, drug, dose);
    if (route == pulse) world.hold(trigger.after(2), drug, 0);
    if (route == curve)
      world.hold(trigger, drug,
                 [this](uint64_t steps, halo::Vec3) { return dose / (1 + static_cast<double>(steps)); });
    if (route == ramp)
      world.hold(trigger, drug,
                 [this](uint64_t steps, halo::Vec3) { return steps < 3 ? dose * double(steps) : 0; });
    if (route == into_vessel || route == everywhere) {
      world.change_grid(trigger, drug, all, [this](double value, halo::Vec3 place) {
        return route == everywhere || place.x < vessel_width ? value + dose : value;
      });
    }
    if (route == cells) {
      world.add_agents(trigger, all, [this](halo::Plot& plot) {
        for (auto left = plot.share(dose); left > 0; --left) plot.add(Cell{}, plot.random_position());
      });
    }
  }

  void populate(halo::Plot& plot) const {
    for (const halo::Vec3 place : {halo::Vec3{5, 50, 50}, halo::Vec3{75, 50, 50}}) {
      if (plot.contains(place)) plot.add(Cell{}, place);
    }
  }

  void step(halo::Self<Cell> self) const {
    self.observe(self.position().x < 10 ? in_vessel : outside, self.concentration(drug));
    self.observe(alive);
    self.move_by(self.jitter(wander));
  }
};

HALO_MODEL(Dosed, Cell)
