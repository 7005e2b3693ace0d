// Settlers that start on a lattice, on listed places, or numbered at random, and count their neighbours in
// integers. Each checks what it can, and throws if the engine has told it something else.
#include <halo/halo.hpp>
#include <stdexcept>

struct Settler {
  uint64_t number = 0;
  uint64_t seed = 0;
  halo::Vec3 home;
  HALO_VISIBLE(number)
  HALO_PRIVATE(seed, home)
};

struct Settlers {
  enum Start { lattice, places, numbered };
  static constexpr int sites_along = 12;
  static constexpr uint64_t settlers = sites_along * sites_along * sites_along;
  static constexpr double spacing =
      0.1;  // which binary64 cannot hold, so distances are off in either direction

  Start start = lattice;
  halo::Places listed;
  halo::PairSum numbers, odd_ones;
  halo::Observable total, fewest, most, seeds;

  void parameters(halo::Parameters& parameters) {
    parameters.add("start", start, {"lattice", "places", "numbered"}, "the first state");
  }

  void setup(halo::World& world) {
    const double side = sites_along * spacing;
    world.size = {side, side, side};
    world.walls = start == lattice ? halo::Wall::periodic : halo::Wall::closed;
    world.radius = halo::inclusive(spacing);
    world.longest_move = 2 * side;
    world.plot_side = 0.31;
    // Many lie on the faces of plots, and of the world.
    listed = halo::Places(settlers, [side](uint64_t index) {
      const auto along = [&](uint64_t digit) { return side * static_cast<double>(digit) / 8; };
      return halo::Vec3{along(index % 9), along(index / 9 % 9), side * static_cast<double>(index / 81) / 21};
    });
    numbers = world.pair_sum({.largest_term = 1 << 30});
    world.add_term(numbers,
                   [](const halo::Pair<Settler, Settler, float>& pair) { return large(pair.other.number); });
    odd_ones = world.pair_sum({});
    world.add_term(odd_ones, [](const halo::Pair<Settler>& pair) { return pair.other.number % 2 == 1; });
    total = world.sum("total");
    fewest = world.min("fewest");
    most = world.max("most");
    seeds = world.max("seed");
  }

  /// More than a float can hold exactly.
  static int32_t large(uint64_t number) {
    return static_cast<int32_t>(number * 1000003 % 999999937) - 500000001;
  }

  void populate(halo::Plot& plot) const {
    const auto add = [&](uint64_t number, halo::Vec3 at) { plot.add(Settler{number, plot.seed(), at}, at); };
    if (start == lattice) {
      for (const auto& [at, index] : plot.lattice({.spacing = spacing}))
        add(index[0] + sites_along * (index[1] + sites_along * index[2]), at);
    } else if (start == places) {
      for (const uint64_t index : plot.indices(listed)) add(index, listed[index]);
    } else {
      for (uint64_t i = 0; i < plot.share(settlers); ++i)
        add(plot.share_before(settlers) + i, plot.random_position());
    }
  }

  void step(halo::Self<Settler> self) const {
    int64_t sum = 0, odd = 0;
    for (const auto other : self.neighbours()) {
      sum += large(other->number);
      odd += static_cast<int64_t>(other->number % 2);
    }
    if (self.sum(numbers).integer() != sum || self.sum(odd_ones).integer() != odd)
      throw std::logic_error("wrong sum");
    if (self.position() != self->home) throw std::logic_error("born in the wrong place");
    if (self.seed() != self->seed) throw std::logic_error("wrong seed");
    self.observe(total, static_cast<double>(self->number * self->number));
    self.observe(seeds, static_cast<double>(self.seed()));
    for (const halo::Observable extreme : {fewest, most})
      self.observe(extreme, static_cast<double>(self.neighbours().size()));
    if (self.step() != 1) return;
    Settler child = *self;
    child.home = {self.uniform(0, 0.01), self.uniform(0, 1), self.uniform(0, 1)};
    self.give_birth_at(child, child.home);
  }
};

HALO_MODEL(Settlers, Settler)
