#include "solver/barrier_reading.hpp"

#include <algorithm>
#include <bit>

#include "numerics/substance_rule.hpp"

namespace halo {

std::optional<StandIns> stand_ins(const Mesh& mesh, const VoxelArray& values, const VoxelArray& relative,
                                  Voxel own) {
  const VoxelRange just_own{own, {own[0] + 1, own[1] + 1, own[2] + 1}}, inside = mesh.around(just_own, 1);
  std::array<double, 27> factors{}, rises{};
  size_t count = 0;
  for_each_voxel(grown(just_own, 1), [&](Voxel at) {
    const double* value = values.at(own);
    for (size_t axis = 0; axis < 3; ++axis) {
      value += (at[axis] - own[axis]) * values.stride(axis);
      at[axis] = std::clamp(at[axis], inside.low[axis], inside.high[axis] - 1);
    }
    rises[count] = *value - *values.at(own);
    factors[count++] = *relative.at(at);
  });
  const auto [least, most] = std::ranges::minmax(factors);
  if (!SubstanceRule::is_barrier(least, most)) return std::nullopt;

  StandIns made;
  for (unsigned octant = 0; octant < 8; ++octant) {
    // By the set of axes along which a voxel of the octant is off ours, so each comes after those nearer to
    // us.
    std::array<double, 8> weights{}, real{}, shown{};
    for (unsigned axes = 0; axes < 8; ++axes) {
      ptrdiff_t at = StandIns::middle;
      double widest_way = 0;
      for (unsigned axis = 0; axis < 3; ++axis) {
        if ((axes >> axis & 1) == 0) continue;
        at += (octant >> axis & 1) != 0 ? StandIns::strides[axis] : -StandIns::strides[axis];
        widest_way = std::max(widest_way, weights[axes ^ 1U << axis]);
      }
      weights[axes] = std::popcount(axes) > 1 ? std::min(factors[at], widest_way) : factors[at];
      real[axes] = rises[at];
      double weight = 0, weighted = 0, nearer = 0;
      for (unsigned part = 0; part <= axes; ++part) {
        if ((part & axes) != part) continue;
        weight += weights[part];
        weighted += weights[part] * real[part];
        nearer += shown[part];
      }
      shown[axes] = (1 << std::popcount(axes)) * (weights[0] > 0 ? weighted / weight : 0) - nearer;
      made.values[at] = *values.at(own) + shown[axes];
    }
  }
  return made;
}

}  // namespace halo
