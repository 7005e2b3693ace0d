// Records events in every way: from a plain rule and from `rarely` on lanes, several in a step, with and
// without fields. Agents are born of others and of an addition, and die by their rule and at a wall.
#include <halo/lanes.hpp>

namespace lanes = halo::lanes;

struct Sprout {
  float size = 0;
  int32_t generation = 0;
  HALO_VISIBLE(size)
  HALO_PRIVATE(generation)
};

struct Bee {
  halo::Vec3 heading;
  bool is_fed = false;
  HALO_PRIVATE(heading, is_fed)
};

struct Bud {
  halo::Id child;
  int32_t generation = 0;
  HALO_FIELDS(child, generation)
};

struct Visit {
  halo::Id sprout;
  bool is_ripe = false;
  double step = 0;  ///< the distance, under a name that every table has already
  HALO_FIELDS(sprout, is_ripe, step)
};

struct Buzz {};

struct Sprouts {
  int agents = 300;
  halo::EventTable<Bud> buds;
  halo::EventTable<Visit> visits;
  halo::EventTable<Buzz> buzzes;
  halo::Observable visit_count;

  void parameters(halo::Parameters& parameters) {
    parameters.add("agents", agents, {0, 1e7}, "how many sprouts there are at first");
  }

  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.walls = {halo::Wall::absorbing, halo::Wall::periodic, halo::Wall::closed};
    world.radius = 2;
    world.longest_move = 1;
    buds = world.table<Bud>("buds");
    visits = world.table<Visit>("visits");
    buzzes = world.table<Buzz>("buzzes");
    visit_count = world.count("visits");
    world.add_agents(halo::at_step(5).every(10), {{}, world.size}, [](halo::Plot& plot) {
      for (auto left = plot.share(8); left > 0; --left) {
        const Bee bee{plot.random_direction()};
        plot.add(bee, plot.random_position());
        plot.add(Sprout{}, plot.random_position());
      }
    });
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(agents); left > 0; --left) {
      const Sprout sprout{static_cast<float>(plot.uniform())};
      plot.add(sprout, plot.random_position());
    }
  }

  void step(lanes::Agents<Sprout> auto& self) const {
    self->size = self->size + 0.05F;
    self.rarely(self->size > 1.0F, [this](halo::Self<Sprout> ripe) {
      ripe->size = static_cast<float>(0.5 * ripe.uniform());
      if (ripe.chance(0.5)) return ripe.die();
      const Sprout child{.generation = ripe->generation + 1};
      ripe.record(buds, {ripe.give_birth(child, 0.9 * ripe.random_direction()), child.generation});
    });
  }

  void step(halo::Self<Bee> self) const {
    self->is_fed = false;
    for (const auto sprout : self.neighbours<Sprout>()) {
      self.record(visits, {sprout.id(), sprout->size > 0.5F, sprout.distance()});
      self.observe(visit_count);
      self->is_fed = true;
    }
    if (self.chance(0.1)) self.record(buzzes);
    self.move_by(0.9 * self->heading);
  }
};

HALO_MODEL(Sprouts, Sprout, Bee)
