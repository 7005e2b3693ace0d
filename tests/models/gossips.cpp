// A tiny model that uses all that can cross a border, and in which any lost, doubled or stale datum
// changes the digest for good.
#include <bit>
#include <halo/halo.hpp>

struct Gossip {
  double opinion = 0;
  uint64_t memory = 0;
  HALO_VISIBLE(opinion)
  HALO_PRIVATE(memory)
};

struct Rumour {
  uint64_t content = 0;
  HALO_FIELDS(content)
};

struct Gossips {
  int side = 12;
  int agents = 200;
  double jump = 1;
  int periodic = 1;
  int talk = 1;
  int scent = 1;
  int crowded = 0;
  int bins = 1;
  bool logs = false;
  halo::EventTable<Rumour> log;
  halo::Grid scent_grid;
  halo::Observable opinions, spread;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {4, 1000}, "the side of the cube");
    parameters.add("agents", agents, {0, 1e7}, "how many there are at first");
    parameters.add("jump", jump, {0, 1000}, "the longest move; 0 for anywhere");
    parameters.add("periodic", periodic, {0, 1}, "whether the walls are periodic");
    parameters.add("talk", talk, {0, 1}, "whether agents send messages");
    parameters.add("scent", scent, {0, 1}, "whether there is a grid");
    parameters.add("crowded", crowded, {0, 1},
                   "whether all crowd into one corner, for the balancer to notice");
    parameters.add("logs", logs, "whether agents record the rumours that they hear");
    parameters.add("bins", bins, {1, 1000}, "of a histogram; many make a long ledger");
  }

  void setup(halo::World& world) {
    world.size = side * halo::Vec3{1, 1, 1};
    world.walls = periodic != 0 ? halo::Wall::periodic : halo::Wall::closed;
    world.radius = 1.5;
    if (jump > 0) world.longest_move = jump;
    if (talk != 0) world.message<Rumour>();
    if (scent != 0)
      scent_grid = world.grid({.name = "scent", .voxels = side / 2, .diffusion = 0.3, .decay = 0.01});
    if (logs) log = world.table<Rumour>("heard");
    opinions = world.sum("opinions");
    spread = world.histogram("spread", 0, 1, bins);
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(agents); left > 0; --left) {
      const Gossip gossip{plot.uniform(), plot.random_bits()};
      plot.add(gossip, plot.random_position());
    }
  }

  void step(halo::Self<Gossip> self) const {
    double heard = 0;
    for (const auto other : self.neighbours()) {
      heard = 0.7 * heard + other->opinion * other.distance();
      if (talk != 0 && self.chance(0.3)) self.send(other, Rumour{self->memory});
    }
    if (talk != 0) {
      for (const auto rumour : self.messages<Rumour>()) {
        self->memory = 31 * self->memory + rumour->content;
        if (logs) self.record(log, {rumour->content});
      }
    }
    if (scent != 0) {
      heard += self.concentration(scent_grid);
      self.secrete(scent_grid, self->opinion);
    }
    self->memory = 31 * self->memory + std::bit_cast<uint64_t>(heard);
    self->opinion = static_cast<double>(self->memory % 1009) / 1009;
    self.observe(opinions, self->opinion);
    self.observe(spread, self->opinion);

    const double reach = jump > 0 ? 0.99 * jump : side / 2.0;
    const double length = self.chance(0.2) ? reach : 0.1;
    const bool drawn = crowded != 0 && self.chance(0.6);
    const halo::Vec3 to_corner = side / 5.0 * halo::Vec3{1, 1, 1} - self.position();
    self.move_by(drawn && halo::length(to_corner) > side / 5.0 ? at_most(to_corner, reach)
                                                               : length * self.random_direction());
    if (self.chance(0.04)) self.give_birth(*self, self.jitter(0.2));
    if (self.chance(0.04)) self.die();
  }
};

HALO_MODEL(Gossips, Gossip)
