// Places for the cells of the first state.
#pragma once

#include "halo/halo.hpp"

namespace halo::cell {

/// Calls place(position) for the plot's share of a ball of closely packed cells, `spacing` apart. They form a
/// face-centred cubic lattice with one cell at the centre.
void fill_ball(const Plot& plot, Vec3 centre, double radius, double spacing, auto place) {
  const double pitch = spacing / sqrt(2.0);
  std::array<int64_t, 3> low{}, high{};
  for (size_t axis = 0; axis < 3; ++axis) {
    low[axis] =
        static_cast<int64_t>(std::floor(std::max(plot.box().low[axis] - centre[axis], -radius) / pitch));
    high[axis] =
        static_cast<int64_t>(std::ceil(std::min(plot.box().high[axis] - centre[axis], radius) / pitch));
  }
  for (int64_t z = low[2]; z <= high[2]; ++z) {
    for (int64_t y = low[1]; y <= high[1]; ++y) {
      for (int64_t x = low[0]; x <= high[0]; ++x) {
        const Vec3 offset =
            pitch * Vec3{static_cast<double>(x), static_cast<double>(y), static_cast<double>(z)};
        if ((x + y + z) % 2 == 0 && length(offset) < radius && plot.contains(centre + offset))
          place(centre + offset);
      }
    }
  }
}

}  // namespace halo::cell
