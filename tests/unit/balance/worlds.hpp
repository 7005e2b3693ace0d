// Worlds and measures that the tests of layouts share.
#pragma once

#include <vector>

#include "space/layout.hpp"

namespace halo {

inline Domain domain_of(Vec3 size, Wall walls = Wall::periodic) {
  World world;
  world.size = size;
  world.walls = walls;
  return Domain(world);
}

inline Domain cube(double side) { return domain_of({side, side, side}); }

inline double volume_in(const std::vector<Box>& region, const Box& within) {
  double sum = 0;
  for (const Box& box : region) {
    const Box part = intersection(box, within);
    if (!part.empty()) sum += part.size().x * part.size().y * part.size().z;
  }
  return sum;
}

inline double volume_of(const Layout& layout, NodeIndex node) {
  return volume_in(layout.region(node), layout.tree[BoxTree::root].box);
}

}  // namespace halo
