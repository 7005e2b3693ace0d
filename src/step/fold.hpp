// Folds a large and nearly empty window into a small one, to and fro like a map.
//
// Folding moves no two points apart, so neighbours are still neighbours. Strangers may come to lie together,
// but whoever searches makes the exact test on the true positions.
#pragma once

#include "step/window.hpp"

namespace halo {

class Fold {
 public:
  /// Folds `window` into about so many cubes of `side`, with the creases as far as can be from `middle`.
  Fold(const Window& window, Vec3 middle, double cubes, double side);

  /// Holds all folded points.
  const Window& folded() const { return folded_; }
  /// `point` is in the window.
  Point operator()(const Point& point) const;

 private:
  Vec3 centre_, period_;
  Vec3 middle_;  ///< from the centre; 0 on an axis that is not folded
  Window folded_;
};

}  // namespace halo
