// Cells that wander as fast as a table says.
#include <halo/halo.hpp>

struct Cell {
  float size = 1;
  HALO_FIELDS(size)
};
struct Dose {
  double level;
};

struct Dosed {
  std::vector<Dose> doses;

  void parameters(halo::Parameters& parameters) {
    parameters.add("doses", doses, {{"level", &Dose::level, {0, 0.5}}}, "the first is the speed");
  }
  void setup(halo::World& world) const { world.size = {40, 40, 40}; }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { self.move_by(self.jitter(doses.empty() ? 0.1 : doses[0].level)); }
};
HALO_MODEL(Dosed, Cell)
