// Bulky cells that lie very unevenly, or come to, and a few strays that stay spread over the whole world.
#include <halo/halo.hpp>

struct Cell {
  bool is_stray = false;
  std::array<double, 64> genes{};
  HALO_PRIVATE(is_stray, genes)
};

struct Huddles {
  double huddle_side = 100, pull = 0;
  int cells = 12000, pulled_steps = 0, rest_steps = 0;
  bool is_confined = false;

  void parameters(halo::Parameters& parameters) {
    parameters.add("cells", cells, {0, 10'000'000}, "how many huddle");
    parameters.add("huddle_side", huddle_side, {1, 100}, "of the cube in a corner where they begin");
    parameters.add("pull", pull, {0, 1}, "the share of the way to that corner which they go in a step");
    parameters.add("pulled_steps", pulled_steps, {0, 1000}, "for how long");
    parameters.add("rest_steps", rest_steps, {0, 1000}, "before that");
    parameters.add("is_confined", is_confined, "whether allocations fail from step 15 on");
  }

  void setup(halo::World& world) const {
    world.size = {100, 100, 100};
    world.plot_side = 10;
    world.longest_move = 174 * pull;
  }

  /// The engine is not told where the cells are.
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(100); left > 0; --left) plot.add(Cell{true}, plot.random_position());
    const halo::Box& box = plot.box();
    halo::Vec3 high;
    double expected = cells;
    for (size_t axis = 0; axis < 3; ++axis) {
      high[axis] = std::clamp(huddle_side, box.low[axis], box.high[axis]);
      expected *= (high[axis] - box.low[axis]) / huddle_side;
    }
    for (auto left = std::lround(expected); left > 0; --left) {
      halo::Vec3 place;
      for (size_t axis = 0; axis < 3; ++axis) place[axis] = plot.uniform(box.low[axis], high[axis]);
      plot.add(Cell{}, place);
    }
  }

  void step(halo::Self<Cell> self) const {
    if (is_confined && self.step() >= 15) throw std::bad_alloc();
    self->genes[self.step() % 64] += 1;
    const int64_t pulls = static_cast<int64_t>(self.step()) - rest_steps;
    if (!self->is_stray && 0 <= pulls && pulls < pulled_steps) self.move_by(-pull * self.position());
  }
};

HALO_MODEL(Huddles, Cell)
