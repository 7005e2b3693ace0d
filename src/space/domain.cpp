#include "space/domain.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace halo {

Box intersection(const Box& a, const Box& b) {
  Box both;
  for (size_t axis = 0; axis < 3; ++axis) {
    both.low[axis] = std::max(a.low[axis], b.low[axis]);
    both.high[axis] = std::min(a.high[axis], b.high[axis]);
  }
  return both;
}

Box hull(const Box& a, const Box& b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  Box both;
  for (size_t axis = 0; axis < 3; ++axis) {
    both.low[axis] = std::min(a.low[axis], b.low[axis]);
    both.high[axis] = std::max(a.high[axis], b.high[axis]);
  }
  return both;
}

Domain::Domain(const World& world)
    : size_(world.size),
      walls_(world.walls),
      radius_(world.radius),
      resolution_(world.fixed_point_bits == 0 ? 0 : std::ldexp(1.0, -world.fixed_point_bits)),
      slack_(0x1p-44 * std::max({size_.x, size_.y, size_.z})),
      longest_move_(with_allowance(world.longest_move)) {
  for (const detail::LongMove& move : world.long_moves)
    longest_move_ = std::max(longest_move_, with_allowance(move.distance));
  for (size_t axis = 0; axis < 3; ++axis) {
    period_[axis] = periodic(axis) ? size_[axis] : std::numeric_limits<double>::infinity();
    box_.high[axis] = periodic(axis) ? size_[axis] : size_[axis] + slack_;
  }
}

std::optional<Vec3> Domain::place(Vec3 target) const {
  for (size_t axis = 0; axis < 3; ++axis) {
    double& at = target[axis];
    const double side = size_[axis];
    if (periodic(axis)) {
      if (at < 0 || at >= side) at = std::fmod(at, side);
      if (at < 0) at += side;
    } else if (at < 0 || at > side) {
      if (walls_[axis] == Wall::absorbing) return std::nullopt;
      at = at < 0 ? 0 : side;
    }
    if (resolution_ != 0) at = std::rint(at / resolution_) * resolution_;
    if (periodic(axis) && at >= side) at = 0;
    if (at > side) at -= resolution_;  // a wall that is not on the fixed-point lattice
    at += 0.0;                         // one zero, not two
  }
  return target;
}

}  // namespace halo
