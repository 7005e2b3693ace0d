// Uses every feature of the model API at once, and means nothing. Whatever an agent perceives is folded, in
// order, into its hash, so that one wrong, missing or misplaced input changes the digest for good.
#include <bit>
#include <halo/halo.hpp>

using halo::Vec3;

struct Cell {
  uint8_t colour = 0;
  double mass = 1;
  halo::Vec3f heading;
  int16_t age = 0;
  uint64_t hash = 0;
  halo::Id partner;
  std::array<float, 5> memory{};
  HALO_VISIBLE(colour, mass, heading)
  HALO_PRIVATE(age, hash, partner, memory)
};

/// All visible, and linked to a cell.
struct Tip {
  halo::Id root;
  uint64_t hash = 0;
  bool attached = true;
  HALO_VISIBLE(root, hash, attached)
};

/// Nothing visible.
struct Dust {
  uint64_t hash = 0;
  HALO_PRIVATE(hash)
};

struct Ping {
  uint8_t tone = 0;
  double loudness = 0;
  HALO_FIELDS(tone, loudness)
};

struct Poison {
  float dose = 0;
  HALO_FIELDS(dose)
};

void fold(uint64_t& hash, uint64_t word) { hash = (std::rotl(hash, 23) ^ word) * 0x9e3779b97f4a7c15 + 1; }
void fold(uint64_t& hash, double value) {
  fold(hash, std::isnan(value) ? uint64_t{7} : std::bit_cast<uint64_t>(value + 0.0));
}
void fold(uint64_t& hash, Vec3 vector) {
  for (size_t axis = 0; axis < 3; ++axis) fold(hash, vector[axis]);
}
void fold(uint64_t& hash, const halo::Sum& sum) {
  fold(hash, sum.vector);
  fold(hash, static_cast<uint64_t>(sum.count));
}

struct Medley {
  enum Start { scattered, lattice, pile, nobody };
  enum Motion { drift, hop, still, jump, anywhere };
  Vec3 size{12, 10, 8};
  std::array<halo::Wall, 3> walls{halo::Wall::periodic, halo::Wall::closed, halo::Wall::absorbing};
  double radius = 1, density = 1.5, spacing = 1, turnover = 0.03, voxel = 0.7, diffusion = 0.06;
  int piled = 2000, fixed_point_bits = 0;
  Start start = scattered;
  Motion motion = drift;
  bool messages = true, grids = true;

  halo::PairSum push, crowding, fragile;
  halo::Grid cue, food;
  halo::Observable cells, total, least, greatest, ages;

  void parameters(halo::Parameters& parameters) {
    for (size_t axis = 0; axis < 3; ++axis) {
      const std::string name(1, "xyz"[axis]);
      parameters.add(name, size[axis], {0, 4000}, "a side of the world; 0 for a flat one");
      parameters.add("wall_" + name, walls[axis], {"closed", "absorbing", "periodic"}, "its walls");
    }
    parameters.add("radius", radius, {0.1, 10}, "how far agents see");
    parameters.add("fixed_point_bits", fixed_point_bits, {0, 28}, "0 for binary64 positions");
    parameters.add("start", start, {"scattered", "lattice", "pile", "nobody"}, "the first state");
    parameters.add("density", density, {0, 100}, "scattered agents in unit volume");
    parameters.add("spacing", spacing, {0.1, 10}, "of the lattice, and the length of a hop");
    parameters.add("piled", piled, {0, 100000}, "agents on the world's centre, for start=pile");
    parameters.add("motion", motion, {"drift", "hop", "still", "jump", "anywhere"},
                   "hop keeps to the lattice; jump reaches 4 radii; anywhere declares no longest move");
    parameters.add("turnover", turnover, {0, 1}, "the chance of death in a step, and about that of birth");
    parameters.add("messages", messages, "whether agents send any");
    parameters.add("grids", grids, "whether there are any");
    parameters.add("voxel", voxel, {0.05, 1000}, "about the side of the finer grid's voxels");
    parameters.add("diffusion", diffusion, {0, 1000}, "of that grid; more needs more sub-steps");
  }

  void setup(halo::World& world) {
    world.size = size;
    world.walls = {walls[0], walls[1], walls[2]};
    world.radius = radius;
    world.fixed_point_bits = fixed_point_bits;
    world.plot_side = 3;
    if (motion != anywhere) world.longest_move = longest_move();
    if (messages) {
      world.message<Ping>();
      world.message<Poison>();
    }
    add_pair_sums(world);
    if (grids) add_grids(world);
    cells = world.count("cells");
    total = world.sum("total");
    least = world.min("least");
    greatest = world.max("greatest");
    ages = world.histogram("ages", 0, 20, 5);
  }

  double longest_move() const {
    if (motion == hop) return 2 * spacing;
    return motion == still ? 0 : (motion == drift ? 0.4 : 4) * radius;
  }

  // No term is truly antisymmetric, so evaluating one from the wrong side shows.
  void add_pair_sums(halo::World& world) {
    push = world.pair_sum({.largest_term = 64, .antisymmetric = true});
    world.add_term(push, [](const halo::Pair<Cell>& pair) {
      return (pair.self.mass / (1 + pair.distance)) * -pair.offset + Vec3{0.01 * pair.other.colour, 0, 0.02};
    });
    world.add_term(
        push,
        [](const halo::Pair<Tip, Cell, float>& pair) {
          return (pair.self.root == pair.other_id ? 0.5F : -0.1F) * pair.offset + pair.other.heading;
        },
        0.75 * radius);
    world.add_term(push, [](const halo::Pair<Dust, Dust, float>& pair) {
      return halo::Vec3f{pair.distance, static_cast<float>(pair.self_id.low % 4), pair.offset.z};
    });

    crowding = world.pair_sum({.largest_term = 100});
    world.add_term(crowding, [](const halo::Pair<Cell>& pair) {
      return pair.other.mass * halo::exp(-pair.distance) + pair.self.colour;
    });
    world.add_term(
        crowding, [](const halo::Pair<Cell, Dust>& pair) { return pair.distance; }, 0.5 * radius);
    world.add_term(crowding, [](const halo::Pair<Dust, Cell>& pair) { return pair.other.mass; });

    fragile = world.pair_sum({.largest_term = 4, .antisymmetric = true});  // close pairs overflow it
    world.add_term(fragile, [](const halo::Pair<Cell, Tip>& pair) { return 1 / pair.distance; });
  }

  void add_grids(halo::World& world) {
    halo::GridSettings fine{.name = "cue", .diffusion = diffusion, .decay = 0.05};
    halo::GridSettings coarse{.name = "food", .diffusion = 0.02, .time_step = 0.5, .wall_value = 2};
    for (size_t axis = 0; axis < 3; ++axis) {
      fine.voxels[axis] = std::max(1, static_cast<int>(size[axis] / voxel));
      coarse.voxels[axis] = std::max(1, static_cast<int>(size[axis] / (1.5 * voxel)));
      if (walls[axis] == halo::Wall::periodic) fine.walls[axis] = halo::GridWall::periodic;
    }
    coarse.walls = {halo::GridWall::fixed, halo::GridWall::no_flux, halo::GridWall::fixed};
    coarse.initial = [](Vec3 at) { return 1 + halo::sin(at.x + 2 * at.y - at.z); };
    coarse.source = [](Vec3 at) { return 0.01 * at.y; };
    cue = world.grid(fine);
    food = world.grid(coarse);
  }

  static void add_someone(halo::Plot& plot, Vec3 at, halo::Id& last_cell) {
    const uint64_t bits = plot.random_bits();
    if (bits % 4 == 0) {
      plot.add(Tip{.root = last_cell, .hash = bits}, at);
    } else if (bits % 4 == 1) {
      plot.add(Dust{bits}, at);
    } else {
      last_cell = plot.add(Cell{.colour = static_cast<uint8_t>(bits % 5), .mass = plot.uniform(0.5, 2)}, at);
    }
  }

  /// The lattice's coordinates in a plot, with those on a far wall that an agent can stand on.
  std::vector<double> lattice_along(const halo::Box& box, size_t axis) const {
    std::vector<double> places;
    const bool on_wall =
        box.high[axis] == size[axis] && (walls[axis] != halo::Wall::periodic || size[axis] == 0);
    for (double i = std::ceil(box.low[axis] / spacing); i * spacing <= box.high[axis]; ++i) {
      if (i * spacing >= box.low[axis] && (i * spacing < box.high[axis] || on_wall))
        places.push_back(i * spacing);
    }
    return places;
  }

  void populate(halo::Plot& plot) const {
    halo::Id last_cell;
    if (start == scattered) {
      double expected = density;
      for (size_t axis = 0; axis < 3; ++axis) expected *= size[axis] == 0 ? 2 : plot.box().size()[axis];
      for (double left = expected; left > 0; --left) add_someone(plot, plot.random_position(), last_cell);
    } else if (start == lattice) {
      for (const double z : lattice_along(plot.box(), 2)) {
        for (const double y : lattice_along(plot.box(), 1)) {
          for (const double x : lattice_along(plot.box(), 0)) add_someone(plot, {x, y, z}, last_cell);
        }
      }
    } else if (start == pile && plot.contains(0.5 * size)) {
      for (int i = 0; i < piled; ++i) add_someone(plot, 0.5 * size, last_cell);
    }
  }

  /// A move, or the offset of a birth.
  template <class Kind>
  Vec3 stride(halo::Self<Kind> self, Vec3 bias = {}) const {
    Vec3 move;
    if (motion == hop) {
      for (size_t axis = 0; axis < 3; ++axis) move[axis] = spacing * (static_cast<double>(self.pick(3)) - 1);
    } else if (motion == anywhere && self.chance(0.2)) {
      for (size_t axis = 0; axis < 3; ++axis)
        move[axis] = self.uniform(0, size[axis]) - self.position()[axis];
    } else if (motion != still) {
      const double longest = motion == jump && self.chance(0.2) ? longest_move() : 0.4 * radius;
      move = halo::at_most(bias + self.jitter(longest), longest);
    }
    for (size_t axis = 0; axis < 3; ++axis) move[axis] = size[axis] == 0 ? 0 : move[axis];
    return move;
  }

  template <class Kind>
  void read_messages(halo::Self<Kind> self) const {
    if (!messages) return;
    for (const auto ping : self.template messages<Ping>()) {
      fold(self->hash, ping.sender().low + ping->tone);
      fold(self->hash, ping->loudness);
    }
    for (const auto poison : self.template messages<Poison>()) {
      if (self.chance(turnover * poison->dose)) self.die();
    }
  }

  template <class Kind>
  void use_grids(halo::Self<Kind> self, double amount) const {
    if (!grids) return;
    for (const halo::Grid grid : {cue, food}) {
      fold(self->hash, self.concentration(grid));
      fold(self->hash, self.gradient(grid));
    }
    // Sizes so far apart that only an exact sum is free of order.
    self.secrete(cue, self.chance(0.2) ? amount * 1e-25 : amount);
    self.take_up(food, 0.1 * self.uniform());
    if (self.chance(0.1)) self.take_up(cue, 0.5);
  }

  void look_around(halo::Self<Cell> self) const {
    const auto all = self.neighbours();
    const auto close = self.neighbours(0.5 * radius);  // must leave `all` valid
    float plain_sum = 0;
    for (const auto other : all) {
      plain_sum = 0.9F * plain_sum + static_cast<float>(other->mass * other.distance()) + other->heading.y;
      fold(self->hash, other.offset() + other.position());
    }
    self->memory[self.step() % self->memory.size()] = plain_sum;
    fold(self->hash, close.size() + 1000 * self.neighbours<Dust>().size());
    if (const auto partner = self.find(self->partner)) {
      fold(self->hash, partner->offset());
      if (messages) self.send(*partner, Ping{self->colour, plain_sum});
    } else if (!all.empty()) {
      self->partner = all[self.pick(all.size())].id();
    }
    if (self.find(self.id()) || self.find<Tip>(self->partner)) fold(self->hash, uint64_t{1});
  }

  void have_children(halo::Self<Cell> self) const {
    Cell daughter = *self;
    daughter.age = 0;
    daughter.partner = self.id();
    self->partner = self.give_birth(daughter, stride<Cell>(self));
    self.give_birth(Tip{.root = self->partner}, stride<Cell>(self));
    for (uint64_t left = self.pick(3); left > 0; --left)
      self.give_birth(Dust{self->hash}, stride<Cell>(self));
  }

  void step(halo::Self<Cell> self) const {
    read_messages<Cell>(self);
    look_around(self);
    use_grids<Cell>(self, self->mass);
    const halo::Sum pushed = self.sum(push);
    const halo::Sum crowded = self.sum(crowding);
    for (const halo::Sum& sum : {pushed, crowded, self.sum_or_nan(fragile)}) fold(self->hash, sum);
    if (self.chance(crowded.count < 8 ? 2 * turnover : turnover / 4)) have_children(self);
    if (self.chance(turnover)) self.die();
    self.move_by(stride<Cell>(self, 0.05 * pushed.vector));
    if (self.chance(0.3)) self->heading = halo::narrow(0.1 * self.random_direction());
    self->colour = static_cast<uint8_t>((self->hash >> 40) % 5);
    const double value = self.normal() * halo::pow(10, self->colour * 9.0);
    self.observe(cells);
    for (const halo::Observable observable : {total, least, greatest}) self.observe(observable, value);
    self.observe(ages, ++self->age);
  }

  void step(halo::Self<Tip> self) const {
    read_messages<Tip>(self);
    fold(self->hash, self.sum(push));
    fold(self->hash, self.sum_or_nan(fragile));
    fold(self->hash, self.sum(crowding));  // has no term for this kind
    const auto root = self.find<Cell>(self->root);
    self->attached = root.has_value();
    const auto tips = self.neighbours();
    for (size_t i = 0; i < tips.size(); ++i) {
      fold(self->hash, tips[i]->hash);
      if (!messages || i >= 3) continue;
      self.send(tips[i], Ping{1, self.uniform()});
      self.send(tips[i], Poison{0.5F});
      self.send(tips[i], Ping{2, self.exponential()});
    }
    const auto dust = self.neighbours<Dust>(0.9 * radius);
    if (messages && !dust.empty()) self.send(dust[dust.size() - 1], Poison{2});
    if (self.chance(turnover)) self.die();
    self.move_by(stride<Tip>(self, root ? root->offset() : Vec3{}));
  }

  void step(halo::Self<Dust> self) const {
    read_messages<Dust>(self);
    use_grids<Dust>(self, -0.25);
    fold(self->hash, self.sum(push));
    if (self.step() % 3 == 0) fold(self->hash, self.sum(crowding));
    if (self.chance(turnover)) self.die();
    self.move_to(self.position() + stride<Dust>(self));
  }
};

HALO_MODEL(Medley, Cell, Tip, Dust)
