// Cells with a panel of twelve genes, and a 64-bit barcode.
#include <halo/halo.hpp>

struct Cell {
  std::array<float, 12> genes{};
  uint64_t barcode = 0;
  HALO_PRIVATE(genes, barcode)
};

struct Panel {
  void setup(halo::World& world) { world.size = {100, 100, 0}; }
  void step(halo::Self<Cell>) const {}
};

HALO_MODEL(Panel, Cell)
