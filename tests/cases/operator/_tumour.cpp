// Cells divide. When there are more than `threshold`, a drug begins to kill them, and `follow_up` steps later
// the run ends.
#include <halo/halo.hpp>

struct Cell {
  uint32_t age = 0;
  HALO_FIELDS(age)
};

struct Tumour {
  double threshold = 200;
  uint64_t follow_up = 1000;
  halo::Observable cells;
  halo::Trigger therapy;

  void parameters(halo::Parameters& p) {
    p.add("threshold", threshold, {0, 1e9}, "the number of cells at which the therapy begins");
    p.add("follow_up", follow_up, {1, 1e9}, "the steps from then until the run ends");
  }
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    world.longest_move = 1;
    cells = world.count("cells");
    therapy = world.when(world.reading(cells, 4) > threshold);
    world.end_run(therapy.after(follow_up));
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    self->age += 1;
    self.observe(cells);
    if (self.has_fired(therapy) && self.chance(0.03)) return self.die();
    if (self.chance(0.02)) self.give_birth(Cell{}, 0.5 * self.random_direction());
  }
};
HALO_MODEL(Tumour, Cell)
