// A flat sheet of overlapping spheres, in cell diameters and minutes. Its cells divide unless they are
// squeezed, and inhibit each other by Delta and Notch (Collier et al., Journal of Theoretical Biology 183,
// 1996).
#include <halo/cell.hpp>
#include <halo/ode.hpp>

namespace cell = halo::cell;

struct Cell {
  float radius = 0.5;
  cell::Sisters sisters;
  std::array<double, 2> levels{};  ///< of Notch and Delta
  cell::Cycle cycle;
  double room = 1;
  HALO_VISIBLE(radius, sisters, levels)
  HALO_PRIVATE(cycle, room)
};

struct Epithelium {
  double minutes = 0.5, least_room = 0.9;
  cell::CycleModel cycle{{{.minutes = 30}, {.minutes = 60, .fixed = true, .divides = true}}};
  cell::Mechanics mechanics;
  cell::Compression compression;

  void parameters(halo::Parameters& parameters) {
    parameters.add("least_room", least_room, {0, 2}, "a cell with less of its area stays in G1");
  }

  void setup(halo::World& world) {
    world.size = {10, 10, 0};
    world.walls = halo::Wall::periodic;
    world.radius = 1.5;
    world.longest_move = 1;
    mechanics.add<Cell>(world, cell::GeneralisedSpring{});
    compression.add<Cell>(world);
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) {
      const halo::Vec3 position = plot.random_position();
      plot.add(Cell{.levels = {plot.uniform(), 1}}, position);
    }
  }

  void step(halo::Self<Cell> self) const {
    self.move_by(at_most(minutes * mechanics.velocity(self), 0.5));
    const auto near = self.neighbours();
    const double signal = near.empty() ? 0 : near.sum([](auto other) {
      return other->levels[1];
    }) / static_cast<double>(near.size());
    halo::integrate(self->levels, minutes, [&](const auto& levels) {
      const auto [notch, delta] = levels;
      return std::array{signal * signal / (0.01 + signal * signal) - notch,
                        1 / (1 + 100 * notch * notch) - delta};
    });
    self->sisters.age += static_cast<float>(minutes);
    self->room = compression.volume_share(self);
    if (!cycle.advance(self->cycle, self, minutes, self->room >= least_room)) return;
    self->sisters = {self.id()};
    const halo::Vec3 half = 0.15 * self.random_heading();
    self.give_birth(*self, half);
    self.move_by(-half);
  }
};

HALO_MODEL(Epithelium, Cell)
