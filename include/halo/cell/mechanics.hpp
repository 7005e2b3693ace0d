// Cells stick to and push each other. Drag is so strong that a force is a velocity.
#pragma once

#include <stdexcept>

#include "halo/lanes.hpp"

namespace halo::cell {

/// A kind shows its size as `body.radius`, or as `radius`.
auto radius_of(const auto& cell) {
  if constexpr (requires { cell.body.radius; }) {
    return lanes::convert<float>(cell.body.radius);
  } else {
    return lanes::convert<float>(cell.radius);
  }
}

/// With R the sum of the radii, cells at the distance d < R part at repulsion * (1 - d / R)^2, and cells at
/// d < reach * R approach at adhesion * (1 - d / (reach * R))^2. For two sorts of cell, give the geometric
/// means of their strengths. Nothing acts beyond world.radius, so make that at least reach * R.
struct Contact {
  float repulsion = 10;
  float adhesion = 0.4F;
  float reach = 1.25F;

  auto operator()(const auto& pair) const {
    const auto touching = radius_of(pair.self) + radius_of(pair.other);
    const auto apart = pair.distance / touching;
    const auto squeeze = lanes::max(1 - apart, 0);
    const auto hold = lanes::max(1 - apart * (1 / reach), 0);
    const auto per_length = (adhesion * hold * hold - repulsion * squeeze * squeeze) / pair.distance;
    return lanes::where(pair.distance > 0, per_length, 0) * pair.offset;
  }
};

/// Specialise it for a force of your own that is written for lanes: see halo/lanes.hpp.
template <class Force>
inline constexpr bool runs_on_lanes = std::is_same_v<Force, Contact>;

/// The velocity that other cells give to a cell.
class Mechanics {
 public:
  /// The most that one neighbour may add, in micrometres a minute.
  static constexpr double strongest = 256;

  /// Says what acts between two kinds, equally and oppositely: a Contact, a Spring, or any function that
  /// takes a Pair<Kind, Other, float> and returns the velocity of its `self`. Call it once for each two
  /// kinds, after setting world.size.
  template <class Kind, class Other = Kind>
  void add(World& world, auto... forces) {
    if (sum_.index == detail::unlisted)
      sum_ = world.pair_sum({.largest_term = strongest, .antisymmetric = true});
    const auto pace = [&](size_t axis) { return world.size[axis] > 0 ? 0x1p-14F : 0.0F; };
    const Vec3f paces{pace(0), pace(1), pace(2)};
    if constexpr ((runs_on_lanes<decltype(forces)> && ...)) {
      world.add_term(sum_, lanes::term<Kind, Other, float>([paces, forces...](const auto& pair) {
                       return with_parting((forces(pair) + ...), pair, paces);
                     }));
    } else {
      world.add_term(sum_, [paces, forces...](const Pair<Kind, Other, float>& pair) {
        return with_parting((forces(pair) + ...), pair, paces);
      });
    }
  }

  auto velocity(const auto& self) const {
    const auto velocity = self.sum_or_nan(sum_).vector;
    self.when(velocity.x != velocity.x,
              [] { throw std::range_error("a force between two cells is NaN or above 256: weaken it"); });
    return velocity;
  }

 private:
  /// No force has a direction between two cells on one point. Their ids give one, in which they drift apart
  /// at up to 1,024 `paces`.
  static auto with_parting(const auto& velocity, const auto& pair, Vec3f paces) {
    const auto bits =
        lanes::convert<int32_t>(lanes::convert<uint32_t>(pair.self_id.low ^ pair.other_id.low) >> 2);
    const auto along = [&](const auto& given, int shift, float pace) {
      const auto drift = pace * lanes::convert<float>(2 * ((bits >> shift) & 1023) - 1023);
      return given + lanes::where(pair.distance > 0, 0.0F, drift);
    };
    return std::remove_cvref_t<decltype(velocity)>{
        along(velocity.x, 0, paces.x), along(velocity.y, 10, paces.y), along(velocity.z, 20, paces.z)};
  }

  PairSum sum_;
};

}  // namespace halo::cell
