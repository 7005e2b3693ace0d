// An absorbing wall would break a link by killing one of its ends. So the parts of a tree stop at such a
// wall, as at a closed one.
#pragma once

#include "halo/lanes.hpp"

namespace halo::neurite {

class AbsorbingWalls {
 public:
  AbsorbingWalls() = default;
  explicit AbsorbingWalls(const World& world) {
    for (size_t axis = 0; axis < 3; ++axis) {
      // A hair inside, since a position plus an offset is rounded.
      if (world.walls[axis] == Wall::absorbing) far_[axis] = world.size[axis] * (1 - 0x1p-50);
    }
  }

  /// As much of `offset` from the agent as does not pass them. Also on lanes.
  auto stopped(const auto& self, auto offset) const {
    const auto stop = [](auto& along, const auto& from, double far) {
      along = lanes::min(lanes::max(along, -from), far - from);
    };
    if (far_.x >= 0) stop(offset.x, self.position().x, far_.x);
    if (far_.y >= 0) stop(offset.y, self.position().y, far_.y);
    if (far_.z >= 0) stop(offset.z, self.position().z, far_.z);
    return offset;
  }

  bool operator==(const AbsorbingWalls&) const = default;

 private:
  Vec3 far_{-1, -1, -1};  ///< below 0 on an axis with other walls
};

}  // namespace halo::neurite
