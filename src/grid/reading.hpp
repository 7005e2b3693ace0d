// What a rule reads of a grid that is held as a dense array with a layer of ghost voxels.
#pragma once

#include <bit>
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
      : step(stride * (std::bit_cast<int64_t>(fraction - 0.5) >> 63 | 1)), weight(std::abs(fraction - 0.5)) {}
};

/// Of a voxel, and of the next one along the second axis of a bilinear reading.
using TwoDoubles = double __attribute__((vector_size(16)));

template <class Values>
Values mix(Values own, Values other, double weight) {
  return own + weight * (other - own);
}

/// read(both, voxel) gives TwoDoubles, from the values that both(voxel) does.
template <class Read>
[[gnu::always_inline]] inline double bilinear(const double* at, Lean first, Lean second, Read read) {
  const auto both = [&](const double* voxel) { return TwoDoubles{voxel[0], voxel[second.step]}; };
  const TwoDoubles lines = mix(read(both, at), read(both, at + first.step), first.weight);
  return mix(lines[0], lines[1], second.weight);
}

}  // namespace reading

/// `at` points to the value of the spot's voxel.
inline double read_concentration(const Spot& spot, const double* at,
                                 const std::array<ptrdiff_t, 3>& strides) {
  using namespace reading;
  const Lean x(spot.fraction[0], 1), y(spot.fraction[1], strides[1]), z(spot.fraction[2], strides[2]);
  const auto value = [](auto both, const double* voxel) { return both(voxel); };
  return mix(bilinear(at, x, y, value), bilinear(at + z.step, x, y, value), z.weight);
}

inline Vec3 read_gradient(const Spot& spot, const double* at, const std::array<ptrdiff_t, 3>& strides,
                          const Vec3& spacing) {
  using namespace reading;
  const Lean x(spot.fraction[0], 1), y(spot.fraction[1], strides[1]), z(spot.fraction[2], strides[2]);
  const auto along = [&](size_t axis, Lean first, Lean second) __attribute__((always_inline)) {
    const auto slope = [stride = strides[axis], fraction = spot.fraction[axis]](auto both,
                                                                                const double* voxel) {
      return mix(both(voxel) - both(voxel - stride), both(voxel + stride) - both(voxel), fraction);
    };
    return spacing[axis] == 0 ? 0 : bilinear(at, first, second, slope) / spacing[axis];
  };
  return {along(0, y, z), along(1, x, z), along(2, x, y)};
}

}  // namespace halo
