// What a rule reads of a grid that is held as a dense array with a layer of ghost voxels.
#pragma once

#include <cmath>
#include <cstddef>

#include "grid/extent.hpp"

namespace halo {
namespace reading {

/// On one axis: the next voxel on the side where a position lies, and its share in a reading.
struct Lean {
  ptrdiff_t step;
  double weight;

  // No branch: the side cannot be predicted.
  Lean(double fraction, ptrdiff_t stride)
      : step(stride - 2 * stride * ptrdiff_t{fraction < 0.5}), weight(std::abs(fraction - 0.5)) {}
};

inline double mix(double own, double other, double weight) { return own + weight * (other - own); }

template <class Read>
double bilinear(const double* at, Lean first, Lean second, Read read) {
  const auto line = [&](const double* start) {
    return mix(read(start), read(start + first.step), first.weight);
  };
  return mix(line(at), line(at + second.step), second.weight);
}

}  // namespace reading

/// `at` points to the value of the spot's voxel.
inline double read_concentration(const Spot& spot, const double* at,
                                 const std::array<ptrdiff_t, 3>& strides) {
  using namespace reading;
  const Lean x(spot.fraction[0], 1), y(spot.fraction[1], strides[1]), z(spot.fraction[2], strides[2]);
  const auto value = [](const double* voxel) { return *voxel; };
  return mix(bilinear(at, x, y, value), bilinear(at + z.step, x, y, value), z.weight);
}

inline Vec3 read_gradient(const Spot& spot, const double* at, const std::array<ptrdiff_t, 3>& strides,
                          const Vec3& spacing) {
  using namespace reading;
  const Lean x(spot.fraction[0], 1), y(spot.fraction[1], strides[1]), z(spot.fraction[2], strides[2]);
  const auto along = [&](size_t axis, Lean first, Lean second) {
    const auto slope = [stride = strides[axis], fraction = spot.fraction[axis]](const double* voxel) {
      return mix(voxel[0] - voxel[-stride], voxel[stride] - voxel[0], fraction);
    };
    return spacing[axis] == 0 ? 0 : bilinear(at, first, second, slope) / spacing[axis];
  };
  return {along(0, y, z), along(1, x, z), along(2, x, y)};
}

}  // namespace halo
