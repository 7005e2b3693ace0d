// 1c83617 ran this, although neither its digests nor its exports could cover the bit-fields.
#include <halo/halo.hpp>

struct Cell {
  int32_t age = 0;
  uint8_t phase : 3 = 0;
  uint8_t type : 5 = 0;
  HALO_PRIVATE(age, phase, type)
};

struct BitFields {
  void setup(halo::World& world) { world.size = {20, 20, 20}; }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self->age += 1;
    self->phase = 5;
  }
};

HALO_MODEL(BitFields, Cell)
