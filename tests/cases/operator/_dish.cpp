// Cells in a medium that has `drug` in it at the start, which kills them.
#include <halo/halo.hpp>

struct Cell {
  uint32_t age = 0;
  HALO_FIELDS(age)
};

struct Dish {
  double drug = 0;
  halo::Grid medium;

  void parameters(halo::Parameters& p) {
    p.add("drug", drug, {0, 1}, "the medium's concentration at the start");
  }
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    world.longest_move = 1;
    medium =
        world.grid({.name = "medium", .voxels = 4, .diffusion = 1, .initial = [level = drug](halo::Vec3) {
                      return level;
                    }});
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(200); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    self->age += 1;
    if (self.chance(0.02 * self.concentration(medium))) self.die();
  }
};
HALO_MODEL(Dish, Cell)
