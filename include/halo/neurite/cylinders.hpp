// Where two segments come nearest, for contacts between cylinders.
#pragma once

#include "halo/halo.hpp"

namespace halo::neurite {

/// The shortest offset from the line that runs from 0 to `own`, to the one that runs from `start` to
/// `start + other`. Either may have no length.
inline Vec3f shortest_offset(Vec3f own, Vec3f start, Vec3f other) {
  const auto share = [](float part, float whole) {
    return whole > 0 ? std::clamp(part / whole, 0.0F, 1.0F) : 0.0F;
  };
  const Vec3f normal = cross(own, other);
  const Vec3f guess = share(dot(cross(start, other), normal), dot(normal, normal)) * own;
  const Vec3f there = start + share(dot(guess - start, other), dot(other, other)) * other;
  return there - share(dot(there, own), dot(own, own)) * own;
}

}  // namespace halo::neurite
