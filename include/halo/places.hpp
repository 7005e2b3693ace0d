// A numbered list of points, such as the cells of an image, from which each plot can take its own.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "halo/geometry.hpp"

namespace halo {

/// Make it in `setup`, and give it to Plot::indices. Every node holds all of it, at 28 bytes a point.
class Places {
 public:
  Places() = default;

  explicit Places(std::vector<Vec3> points) : points_(std::move(points)) {
    if (points_.size() > UINT32_MAX) throw std::length_error("halo::Places holds at most 2^32 - 1 points");
    if (!points_.empty()) bounds_ = {points_[0], points_[0]};
    for (size_t index = 0; index < points_.size(); ++index) {
      for (size_t axis = 0; axis < 3; ++axis) {
        const double at = points_[index][axis];
        if (!std::isfinite(at))
          throw std::invalid_argument("place " + std::to_string(index) + " is NaN or infinite");
        bounds_.low[axis] = std::min(bounds_.low[axis], at);
        bounds_.high[axis] = std::max(bounds_.high[axis], at);
      }
    }
    tree_.resize(points_.size());
    std::iota(tree_.begin(), tree_.end(), 0);
    build(tree_, bounds_);
  }

  /// The points position(0), position(1), ..., position(count - 1).
  Places(uint64_t count, auto position) : Places(listed(count, position)) {}

  size_t size() const { return points_.size(); }
  Vec3 operator[](size_t index) const { return points_.at(index); }
  /// The lowest and the highest coordinates.
  const Box& bounds() const { return bounds_; }

  /// The indices of the points in `box` or on its faces, rising.
  std::vector<uint64_t> touching(const Box& box) const {
    std::vector<uint64_t> found;
    search(tree_, bounds_, box, found);
    std::sort(found.begin(), found.end());
    return found;
  }

 private:
  static constexpr size_t leaf_points = 32;

  static std::vector<Vec3> listed(uint64_t count, const auto& position) {
    std::vector<Vec3> points(count);
    for (uint64_t index = 0; index < count; ++index) points[index] = position(index);
    return points;
  }

  static size_t longest_axis(const Box& box) {
    const Vec3 size = box.size();
    return size.x >= size.y && size.x >= size.z ? 0 : size.y >= size.z ? 1 : 2;
  }

  // A k-d tree with no pointers: a branch's middle point cuts the longest side of its box.
  void build(std::span<uint32_t> branch, const Box& box) {
    if (branch.size() <= leaf_points) return;
    const size_t axis = longest_axis(box), half = branch.size() / 2;
    std::nth_element(branch.begin(), branch.begin() + static_cast<ptrdiff_t>(half), branch.end(),
                     [&](uint32_t a, uint32_t b) { return points_[a][axis] < points_[b][axis]; });
    Box lower = box, upper = box;
    lower.high[axis] = upper.low[axis] = points_[branch[half]][axis];
    build(branch.first(half), lower);
    build(branch.subspan(half + 1), upper);
  }

  void search(std::span<const uint32_t> branch, const Box& box, const Box& sought,
              std::vector<uint64_t>& found) const {
    const auto test = [&](uint32_t index) {
      for (size_t axis = 0; axis < 3; ++axis) {
        if (points_[index][axis] < sought.low[axis] || points_[index][axis] > sought.high[axis]) return;
      }
      found.push_back(index);
    };
    if (branch.size() <= leaf_points)
      return static_cast<void>(std::for_each(branch.begin(), branch.end(), test));
    const size_t axis = longest_axis(box), half = branch.size() / 2;
    test(branch[half]);
    Box lower = box, upper = box;
    const double cut = lower.high[axis] = upper.low[axis] = points_[branch[half]][axis];
    if (sought.low[axis] <= cut) search(branch.first(half), lower, sought, found);
    if (sought.high[axis] >= cut) search(branch.subspan(half + 1), upper, sought, found);
  }

  std::vector<Vec3> points_;
  std::vector<uint32_t> tree_;
  Box bounds_;
};

}  // namespace halo
