// Two types of cell, each drawn to a substance that only its own type secretes, sort into clusters.
#include <halo/lanes.hpp>

namespace lanes = halo::lanes;

struct Cell {
  float diameter = 10;
  uint32_t type = 0;  ///< 0 or 1
  HALO_VISIBLE(diameter, type)
};

/// Cells repel when they overlap much, and adhere when they barely touch.
constexpr auto contact_force = [](const auto& pair) {
  const auto r1 = pair.self.diameter / 2 + 1.5F;
  const auto r2 = pair.other.diameter / 2 + 1.5F;
  const auto overlap = lanes::max(r1 + r2 - pair.distance, 0);
  const auto repulsion = 2 * overlap - lanes::sqrt(r1 * r2 / (r1 + r2) * overlap);
  const auto per_length = -repulsion / pair.distance;
  return lanes::where(pair.distance > 0, per_length, 0) * pair.offset;
};

constexpr auto one_if_mixed = [](const halo::Pair<Cell, Cell, float>& pair) {
  return pair.self.type != pair.other.type ? 1.0F : 0.0F;
};

struct Clustering {
  static constexpr double time_step = 0.01;
  static constexpr double mass = 0.1;
  static constexpr double longest_push = 3;
  static constexpr double contact_range = 13;
  static constexpr uint64_t census_every = 500;

  double scale = 1;
  double speed = 0.75;
  double diffusion = 0.05;
  double decay = 0.001;
  std::array<halo::Grid, 2> substances;
  halo::PairSum force, mixed_neighbours;
  halo::Observable pairs, mixed_pairs;

  void parameters(halo::Parameters& parameters) {
    parameters.add("scale", scale, {0.001, 1e5}, "multiplies the volume and the number of cells");
    parameters.add("speed", speed, {0, 10}, "how far a cell moves up its gradient in a step");
    parameters.add("diffusion", diffusion, {0, 1e5}, "of both substances, in length squared over time");
    parameters.add("decay", decay, {0, 100}, "of both substances, over time");
  }

  void setup(halo::World& world) {
    const double stretch = halo::cbrt(scale);
    const halo::Vec3 diagonal{stretch, stretch, stretch};
    world.size = 800 * diagonal;
    world.populated = {275 * diagonal, 525 * diagonal};
    world.radius = 15;
    world.longest_move = longest_push + speed;

    for (size_t type = 0; type < substances.size(); ++type) {
      substances[type] = world.grid({.name = "substance_" + std::to_string(type),
                                     .voxels = static_cast<int>(std::lround(40 * stretch)),
                                     .diffusion = diffusion,
                                     .decay = decay,
                                     .time_step = time_step});
    }
    force = world.pair_sum({.largest_term = 32, .antisymmetric = true});
    world.add_term(force, lanes::term<Cell, Cell, float>(contact_force), contact_range);
    mixed_neighbours = world.pair_sum({});
    world.add_term(mixed_neighbours, one_if_mixed);
    pairs = world.sum("pairs");
    mixed_pairs = world.sum("mixed_pairs");
  }

  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(std::llround(16000 * scale)); n > 0; --n) {
      plot.add(Cell{.type = 0}, plot.random_position());
      plot.add(Cell{.type = 1}, plot.random_position());
    }
  }

  void step(lanes::Agents<Cell> auto& self) const {
    for (uint32_t type = 0; type < substances.size(); ++type) {
      self.when(self->type == type, [&] {
        self.secrete(substances[type], 1);
        self.move_by(speed * unit(self.gradient(substances[type])));
      });
    }
    self.rarely(self->type > 1U,
                [](halo::Self<Cell>) { throw std::out_of_range("a cell's type is 0 or 1"); });
    self.move_by(at_most(time_step / mass * self.sum(force).vector, longest_push));
    if (self.step_for_pacing() % census_every == 0) count_pairs(self);
  }

  /// Each of a pair's two cells counts half of it.
  void count_pairs(lanes::Agents<Cell> auto& self) const {
    const auto mixed = self.sum(mixed_neighbours);
    self.observe(pairs, lanes::convert<double>(mixed.count) / 2);
    self.observe(mixed_pairs, mixed.number / 2);
  }
};

HALO_MODEL(Clustering, Cell)
