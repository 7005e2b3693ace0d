// Two kinds, two messages, two grids and two conditions, each pair alike in shape, with births and additions.
// herds_reordered.cpp declares each pair the other way round, which changes nothing else.
#include <halo/halo.hpp>

#ifndef HERDS_REORDERED
#define HERDS_REORDERED false
#endif

struct Sheep {
  double weight = 1;
  uint64_t seed = 0;
  int32_t age = 0;
  HALO_VISIBLE(weight)
  HALO_PRIVATE(seed, age)
};
struct Goat {
  double weight = 1;
  uint64_t seed = 0;
  int32_t age = 0;
  HALO_VISIBLE(weight)
  HALO_PRIVATE(seed, age)
};
template <int direction>
struct Nudge {};
using Push = Nudge<1>;
using Pull = Nudge<-1>;

struct Herds {
  double division = 0.03, limit = 320;
  bool ends = false;
  halo::Grid grass, thistles;
  halo::Observable sheep, goats, lightest;
  halo::Reading least;
  halo::Trigger shearing, sale;

  void parameters(halo::Parameters& parameters) {
    parameters.add("division", division, {0, 1}, "the chance in a step");
    parameters.add("limit", limit, {0, 1e6}, "how many sheep there are when they are shorn");
    parameters.add("ends", ends, "shearing ends the run");
  }

  static void both(auto first, auto second) {
    if (!HERDS_REORDERED) first();
    second();
    if (HERDS_REORDERED) first();
  }

  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.radius = 2;
    world.longest_move = 1;
    const auto grid = [&](const char* name, double first) {
      return world.grid(
          {.name = name, .voxels = {4, 3, 2}, .initial = [first](halo::Vec3 at) { return first + at.x; }});
    };
    both([&] { grass = grid("grass", 100); }, [&] { thistles = grid("thistles", 1); });
    both([&] { world.message<Push>(); }, [&] { world.message<Pull>(); });
    both([&] { sheep = world.count("sheep"); }, [&] { goats = world.count("goats"); });
    lightest = world.min("lightest");  // of nothing, so that the state holds a NaN
    least = world.reading(lightest, 2);
    const halo::Reading flock = world.reading(sheep, 3);
    both([&] { shearing = world.when(flock > limit); }, [&] { sale = world.when(flock > 500); });
    if (ends) world.end_run(shearing);
    world.add_agents(halo::at_step(3).every(4), {{}, world.size}, [](halo::Plot& plot) {
      for (auto left = plot.share(20); left > 0; --left)
        plot.add(Goat{.seed = plot.seed()}, plot.random_position());
    });
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(300); left > 0; --left) plot.add(Sheep{}, plot.random_position());
  }

  void step(halo::Self<Sheep> self) const {
    self.observe(sheep);
    self->seed = self.seed();
    for (const auto other : self.neighbours()) self->weight = (self->weight + other->weight) / 2;
    for ([[maybe_unused]] const auto push : self.messages<Push>()) self->weight += 3;
    for ([[maybe_unused]] const auto pull : self.messages<Pull>()) self->weight += 7;
    self->weight += self.concentration(grass) - self.concentration(thistles);
    if (self.fires(shearing)) self->weight /= 2;
    if (self.fires(sale)) self->weight /= 3;
    self.take_up(grass, 0.001);
    if (const auto other = self.neighbours().nearest())
      self.chance(0.5) ? self.send(*other, Push{}) : self.send(*other, Pull{});
    if (self.chance(division)) self.give_birth(Sheep{}, self.jitter(0.3));
    self.move_by(self.jitter(0.1));
  }

  void step(halo::Self<Goat> self) const {
    self.observe(goats);
    self.move_by(self.jitter(0.3));
  }
};

#if HERDS_REORDERED
HALO_MODEL(Herds, Goat, Sheep)
#else
HALO_MODEL(Herds, Sheep, Goat)
#endif
