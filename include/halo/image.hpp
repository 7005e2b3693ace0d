// A mask or a map that fills the world, and that `--set NAME=@FILE.npy` gives. See docs/semantics.md#tables.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "halo/detail/errors.hpp"
#include "halo/geometry.hpp"

namespace halo {
namespace detail {

/// The engine owns it, and it outlives the model.
struct ImageData {
  /// Runs store these numbers.
  enum class Type : uint8_t { u8 = 0, u16 = 1, f32 = 2, f64 = 3 };
  const void* values = nullptr;  ///< indexed [x][y][z]
  Type type = Type::u8;
  std::array<int64_t, 3> voxels{};
  bool knows_world = false;  ///< the next two are set, which is done after `setup`
  Vec3 world_size;
  std::array<bool, 3> periodic{};
};

}  // namespace detail

/// Copies are cheap. One that was not given is empty, and is 0 everywhere.
class Image {
 public:
  using Index = std::array<int64_t, 3>;

  Image() = default;
  explicit Image(const detail::ImageData* data) : data_(data) {}

  bool empty() const { return data_ == nullptr; }
  /// How many there are along x, y and z.
  Index voxels() const { return empty() ? Index{} : data_->voxels; }

  double voxel(int64_t x, int64_t y = 0, int64_t z = 0) const {
    const Index size = voxels();
    if (x < 0 || x >= size[0] || y < 0 || y >= size[1] || z < 0 || z >= size[2])
      detail::throw_out_of_range("it read a voxel that the image does not have; see voxels()");
    return value({x, y, z});
  }

  /// The value of the voxel that holds `position`. Beyond a wall that is not periodic, the nearest voxel's.
  double at(Vec3 position) const { return empty() ? 0 : value(inside(index_of(in_voxels(position)))); }

  /// As much of the move `offset` from `from` as enters no voxel whose value `is_solid`. It goes along x,
  /// then y, then z, so an agent slides along an obstacle, and cannot jump a thin one. An agent that is in
  /// a solid voxel already moves freely.
  template <class IsSolid>
  Vec3 slide(Vec3 from, Vec3 offset, IsSolid is_solid) const {
    if (empty() || is_solid(at(from))) return offset;
    Vec3 place = in_voxels(from);
    const Vec3 end = in_voxels(from + offset);
    for (size_t axis = 0; axis < 3; ++axis) {
      const double start = place[axis];
      place[axis] = farthest(place, axis, end[axis], is_solid);
      if (place[axis] != end[axis])
        offset[axis] = (place[axis] - start) * data_->world_size[axis] / double(data_->voxels[axis]);
    }
    return offset;
  }
  /// The same, where every value but 0 is solid.
  Vec3 slide(Vec3 from, Vec3 offset) const {
    return slide(from, offset, [](double value) { return value != 0; });
  }

 private:
  /// In voxels. A move stops this far from an obstacle, so that rounding the position does not enter it.
  static constexpr double gap = 1.0 / 32;

  double value(Index index) const {
    const int64_t at = (index[0] * data_->voxels[1] + index[1]) * data_->voxels[2] + index[2];
    using Type = detail::ImageData::Type;
    if (data_->type == Type::u8) return static_cast<const uint8_t*>(data_->values)[at];
    if (data_->type == Type::u16) return static_cast<const uint16_t*>(data_->values)[at];
    if (data_->type == Type::f32) return static_cast<const float*>(data_->values)[at];
    return static_cast<const double*>(data_->values)[at];
  }

  Vec3 in_voxels(Vec3 position) const {
    if (!data_->knows_world)
      detail::throw_out_of_range(
          "an image has no place in the world until setup has ended; use voxel() there");
    for (size_t axis = 0; axis < 3; ++axis) {
      const double size = data_->world_size[axis];
      position[axis] = size > 0 ? position[axis] * double(data_->voxels[axis]) / size : 0.5;
      if (!(std::abs(position[axis]) < 0x1p32))
        detail::throw_out_of_range("it read an image at a position that is NaN, or far outside the world");
    }
    return position;
  }

  static Index index_of(Vec3 place) {
    return {int64_t(std::floor(place.x)), int64_t(std::floor(place.y)), int64_t(std::floor(place.z))};
  }

  Index inside(Index index) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      const int64_t count = data_->voxels[axis], at = index[axis];
      if (at < 0 || at >= count)
        index[axis] = data_->periodic[axis] ? (at % count + count) % count : at < 0 ? 0 : count - 1;
    }
    return index;
  }

  /// How far `place` gets on its way to `end` along one axis. It sweeps a small square, not a point, since
  /// rounding may shift it sideways too.
  template <class IsSolid>
  double farthest(Vec3 place, size_t axis, double end, const IsSolid& is_solid) const {
    const double start = place[axis];
    if (end == start) return end;
    const int64_t way = end > start ? 1 : -1;
    const Vec3 half_width{gap / 2, gap / 2, gap / 2};
    Index low = index_of(place - half_width), high = index_of(place + half_width);
    low[axis] = high[axis] = index_of(place)[axis];
    const auto last = int64_t(std::floor(end + double(way) * gap));
    for (int64_t next = low[axis] + way; way * next <= way * last; next += way) {
      if (meets_solid(low, high, axis, next, is_solid))
        return way > 0 ? std::max(start, double(next) - gap) : std::min(start, double(next + 1) + gap);
    }
    return end;
  }

  /// Whether any of these voxels is free, but solid in the layer `next` along `axis`. One that is solid
  /// already is a surface that the agent stands on.
  template <class IsSolid>
  bool meets_solid(Index low, Index high, size_t axis, int64_t next, const IsSolid& is_solid) const {
    for (int64_t x = low[0]; x <= high[0]; ++x) {
      for (int64_t y = low[1]; y <= high[1]; ++y) {
        for (int64_t z = low[2]; z <= high[2]; ++z) {
          Index ahead{x, y, z};
          ahead[axis] = next;
          if (is_solid(value(inside(ahead))) && !is_solid(value(inside({x, y, z})))) return true;
        }
      }
    }
    return false;
  }

  const detail::ImageData* data_ = nullptr;
};

}  // namespace halo
