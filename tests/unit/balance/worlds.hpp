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

inline double volume_in(const Box& region, const Box& within) { return volume(intersection(region, within)); }
inline double volume_of(const Layout& layout, NodeIndex node) { return volume(layout.region(node)); }

}  // namespace halo
