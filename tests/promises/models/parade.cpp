// A cubic lattice that marches through a periodic world, so that every state is known in closed form
// (../parade.py has it). Everybody keeps crossing boundaries, and a lost, doubled or stale agent, ghost or
// message shows in the next row of the ledger.
#include <halo/halo.hpp>

struct Marcher {
  std::uint32_t site = 0;     // its place in the lattice, x fastest
  std::uint32_t clock = 0;    // the steps that it has taken
  std::uint32_t baton = 0;    // starts as `site`, and moves on by one place along x in each step
  std::uint32_t company = 0;  // its neighbours, summed over the steps
  HALO_VISIBLE(site, clock, baton)
  HALO_PRIVATE(company)
};

struct Salute {
  std::uint32_t clock = 0;
  HALO_FIELDS(clock)
};

struct Parade {
  static constexpr std::uint32_t shift_steps = 10;
  static constexpr halo::Vec3 stride{0.375, 0.25, 0.125};

  int side = 20;
  halo::Observable in_step;
  halo::Observable salutes;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {10, 1000}, "marchers along each axis: a multiple of 10");
  }

  void setup(halo::World& world) {
    const double length = side;
    world.size = {length, length, length};
    world.walls = halo::Wall::periodic;
    world.radius = 1.25;
    world.longest_move = 0.5;
    world.message<Salute>();
    in_step = world.sum("in_step");
    salutes = world.count("salutes");
  }

  void populate(halo::Plot& plot) const {
    const halo::Box box = plot.box();
    for (int z = static_cast<int>(box.low.z); z < box.high.z; ++z)
      for (int y = static_cast<int>(box.low.y); y < box.high.y; ++y)
        for (int x = static_cast<int>(box.low.x); x < box.high.x; ++x) {
          const halo::Vec3 position{x + 0.5, y + 0.5, z + 0.5};
          const auto site = static_cast<std::uint32_t>(x + side * (y + side * z));
          if (plot.contains(position)) plot.add(Marcher{.site = site, .baton = site}, position);
        }
  }

  // Every tenth step a marcher dies, and a copy of it is born in its place.
  static bool is_relieved(std::uint32_t site, std::uint32_t clock) {
    return (site + clock) % shift_steps == 0;
  }

  void step(halo::Self<Marcher> self) const {
    const std::uint32_t now = self->clock;
    for (const auto other : self.neighbours()) {
      ++self->company;
      if (other.offset().x < -0.5) self->baton = other->baton;
      if (other.offset().y > 0.5) self.send(other, Salute{now});
    }
    self.observe(in_step, self.neighbours().count([&](auto other) { return other->clock == self.step(); }));
    for (const auto salute : self.messages<Salute>())
      if (salute->clock + 1 == now) self.observe(salutes);
    ++self->clock;
    if (!is_relieved(self->site, now)) return self.move_by(stride);
    self.give_birth(*self, stride);
    self.die();
  }
};

HALO_MODEL(Parade, Marcher)
