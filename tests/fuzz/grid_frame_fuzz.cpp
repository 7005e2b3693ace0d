// A peer's voxels and deposits are either refused, or safe to apply.
#include "grid/grid_set.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halo::World world;
  world.size = {6, 1, 1};
  world.walls = halo::Wall::periodic;
  world.grid({.name = "cue", .voxels = {6, 1, 1}, .walls = halo::GridWall::periodic});
  const auto model =
      std::make_shared<const halo::Model>(halo::Model{.world = world, .domain = halo::Domain(world)});
  halo::Layout layout{halo::BoxTree(model->domain.box()), 2};
  layout.tree.set(layout.tree.split(halo::BoxTree::root, 0, 1.5), 1);
  halo::GridSet grids(model, layout, 0);
  try {
    grids.read_from(1, std::as_bytes(std::span(data, size)));
    grids.finish_step();
  } catch (const halo::Corrupt&) {
  }
  return 0;
}
