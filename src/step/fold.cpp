#include "step/fold.hpp"

#include <algorithm>
#include <cmath>

namespace halo {

Fold::Fold(const Window& window, Vec3 middle, double cubes, double side)
    : centre_(window.centre),
      period_(window.period),
      middle_(nearest_image(middle - window.centre, window.period)),
      folded_{{}, window.half, {INFINITY, INFINITY, INFINITY}, window.collapsed} {
  const auto along = [&](size_t axis) {
    return window.collapsed[axis] ? 1 : 2 * window.half[axis] / side + 1;
  };
  std::array<size_t, 3> axes{0, 1, 2};
  std::ranges::sort(axes, {}, along);
  // What a short axis does not need is left to the longer ones.
  for (double left = 3; const size_t axis : axes) {
    const double fair = std::max(std::pow(cubes, 1 / left--), 2.0);
    if (along(axis) > fair) {
      folded_.half[axis] = (fair - 1) * side / 2;
    } else {
      middle_[axis] = 0;
    }
    cubes /= std::min(along(axis), fair);
  }
}

Point Fold::operator()(const Point& point) const {
  Vec3 at = nearest_image(point.vector() - centre_, period_) - middle_;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double half = folded_.half[axis];
    if (std::abs(at[axis]) <= half || folded_.collapsed[axis]) continue;
    const double in_wave = std::remainder(at[axis], 4 * half);
    at[axis] = std::abs(in_wave) <= half ? in_wave : std::copysign(2 * half, in_wave) - in_wave;
  }
  return {at.x, at.y, at.z};
}

}  // namespace halo
