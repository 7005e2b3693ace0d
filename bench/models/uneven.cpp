// Loads that change too suddenly to be forecast. Agents fill a cube evenly, and cost the same but for one of:
//   clone     From step 20, a few agents that cost a hundred times as much double every 10 steps, to step
//   100. hot_spot  Agents in one ball cost a hundred times as much, and the ball is elsewhere every 25 steps.
//   collapse  In step 50 all agents die but those in one eighth of the cube.
#include <halo/halo.hpp>

struct Cell {
  bool in_clone = false;
  uint64_t memory = 1;
  HALO_PRIVATE(in_clone, memory)
};

struct Uneven {
  double side = 120;
  // Each is off so that the even load is the yardstick. They gain nothing: turn one on to try the balancer.
  // On 8 nodes they took 1.6, 2.5 and 1.6 times as long as on 8 threads. See journal/awkward-models.md.
  bool clone = false, hot_spot = false, collapse = false;
  halo::PairSum push;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {20, 2000}, "of the cube, which has an agent in each unit of volume");
    parameters.add("clone", clone, "a small costly clone grows fast");
    parameters.add("hot_spot", hot_spot, "a costly place jumps every 25 steps");
    parameters.add("collapse", collapse, "seven eighths of the agents die in step 50");
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.radius = 1.25;
    world.longest_move = 0.5;
    push = world.pair_sum({});
    world.add_term(push,
                   [](const halo::Pair<Cell>& pair) { return 0.1 * pair.offset / (1 + pair.distance); });
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(side * side * side); left > 0; --left) {
      const halo::Vec3 position = plot.random_position();
      plot.add(Cell{clone && length(position - side * halo::Vec3{0.8, 0.15, 0.7}) < side / 36}, position);
    }
  }

  bool in_hot_spot(halo::Vec3 position, uint64_t step) const {
    const auto jumps = static_cast<double>(step / 25);
    const auto place = [&](double stride) {
      return 0.2 + 0.6 * (jumps * stride - std::floor(jumps * stride));
    };
    return length(position - side * halo::Vec3{place(0.82), place(0.67), place(0.55)}) < side / 8;
  }

  static uint64_t toil(uint64_t memory) {
    for (int round = 0; round < 4000; ++round) memory = (memory ^ memory >> 29) * 0x9e3779b97f4a7c15;
    return memory;
  }

  void step(halo::Self<Cell> self) const {
    const halo::Vec3 position = self.position();
    if (collapse && self.step() == 50 && std::max({position.x, position.y, position.z}) > side / 2)
      return self.die();
    self.move_by(halo::at_most(-0.01 * self.sum(push).vector, 0.05));
    if (self->in_clone || (hot_spot && in_hot_spot(position, self.step()))) self->memory = toil(self->memory);
    if (!self->in_clone || self.step() < 20 || self.step() >= 100) return;
    self.move_by(0.4 * self.random_direction());
    if (self.chance(0.072)) self.give_birth(*self, 0.25 * self.random_direction());
  }
};

HALO_MODEL(Uneven, Cell)
