// The world's box and walls: where a move ends, and how far apart two things are.
#pragma once

#include <algorithm>
#include <array>
#include <halo/world.hpp>
#include <limits>
#include <optional>

namespace halo {

/// The common part of two boxes, which may be empty.
Box intersection(const Box& a, const Box& b);
/// The least box that holds both. An empty box counts as nothing.
Box hull(const Box& a, const Box& b);
inline bool overlap(const Box& a, const Box& b) { return !intersection(a, b).empty(); }
inline constexpr Box everywhere = [] {
  constexpr double far = std::numeric_limits<double>::infinity();
  return Box{{-far, -far, -far}, {far, far, far}};
}();

inline double volume(const Box& box) { return box.empty() ? 0 : box.size().x * box.size().y * box.size().z; }

class Domain {
 public:
  explicit Domain(const World& world);

  /// Holds every position. On an axis that is not periodic it reaches a little past the far wall,
  /// since an agent may stand on that wall.
  const Box& box() const { return box_; }
  Vec3 size() const { return size_; }
  double radius() const { return radius_; }
  bool periodic(size_t axis) const { return walls_[axis] == Wall::periodic && size_[axis] > 0; }
  /// The length after which an axis repeats; infinite if it does not.
  Vec3 period() const { return period_; }
  /// The spacing of fixed-point positions; 0 for binary64.
  double resolution() const { return resolution_; }

  /// From `from` to the nearest image of `to`.
  Vec3 offset(Vec3 from, Vec3 to) const { return nearest_image(to - from, period_); }

  /// Where an agent with this finite target ends up, or nothing if a wall absorbs it.
  std::optional<Vec3> place(Vec3 target) const;

  /// Whether a move from `from` to `placed` is no longer than `limit`.
  bool within(Vec3 from, Vec3 placed, double limit) const {
    const Vec3 move = offset(from, placed);
    return dot(move, move) <= limit * limit;
  }
  /// A limit on moves as the model declares it, with the allowance for rounding.
  double with_allowance(double move) const { return move * (1 + 0x1p-20) + slack_ + resolution_; }
  /// Of any kind in any step, with that allowance. Infinite if the model declares none.
  double longest_move() const { return longest_move_; }

  /// A length larger than any rounding error in a position. Searches reach this much too far.
  double slack() const { return slack_; }

  /// Whether the boxes come within `reach` of each other on every axis, also round periodic walls.
  /// It is symmetric to the last bit. A point is the box {p, p}.
  bool near(const Box& a, const Box& b, double reach) const {
    return near_along(0, a, b, reach) && near_along(1, a, b, reach) && near_along(2, a, b, reach);
  }
  bool near_along(size_t axis, const Box& a, const Box& b, double reach) const {
    const double gap = std::max(a.low[axis] - b.high[axis], b.low[axis] - a.high[axis]);
    const double span = std::max(a.high[axis] - b.low[axis], b.high[axis] - a.low[axis]);
    return std::min(gap, period_[axis] - span) <= reach + slack_;
  }
  /// Whether other space lies beyond the lower or the upper face of a box that is not empty.
  bool is_open(const Box& box, size_t axis, bool upper) const {
    const bool at_low = box.low[axis] <= 0, at_high = box.high[axis] >= box_.high[axis];
    return periodic(axis) ? !(at_low && at_high) : !(upper ? at_high : at_low);
  }

 private:
  Vec3 size_, period_;
  Box box_;
  std::array<Wall, 3> walls_;
  double radius_, resolution_, slack_, longest_move_;
};

}  // namespace halo
