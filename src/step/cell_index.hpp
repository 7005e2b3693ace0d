// Agents sorted into rows of short cells, each agent with a three-byte position.
//
// A row is at least as wide and as high as the range of a search, and holds about a vector of candidates
// within that range. They are tested with one load, and nearly all that pass are true neighbours. The
// test errs only towards passing: whoever searches makes the exact one.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/array.hpp"
#include "step/simd.hpp"

namespace halo {

/// Measures between the agents round one block.
struct Ruler {
  Vec3 period;
  bool wraps = true;  ///< false if no periodic wall lies between any two

  Vec3 offset(const Point& from, const Point& to) const {
    const Vec3 difference = to.vector() - from.vector();
    return wraps ? nearest_image(difference, period) : difference;
  }
};

/// The space in which a block's agents can have neighbours.
struct Window {
  Vec3 centre, half;
  Vec3 period;  ///< as Domain::period()
  /// Axes on which the window could meet itself round a periodic wall. The cells do not divide them.
  std::array<bool, 3> collapsed{};

  /// A ghost may claim to be anywhere. If this holds, it has a cell.
  bool contains(Vec3 at) const {
    const auto within = [](double difference, double its_period, double its_half) {
      return int{std::min(std::abs(difference), std::abs(its_period - std::abs(difference))) <= its_half};
    };
    return within(at.x - centre.x, period.x, half.x) & within(at.y - centre.y, period.y, half.y) &
           within(at.z - centre.z, period.z, half.z);
  }
  Window widened(double margin) const {
    return {centre, half + Vec3{margin, margin, margin}, period, collapsed};
  }
  /// Both must have been widened from the same window.
  bool holds(const Window& other) const {
    return half.x >= other.half.x && half.y >= other.half.y && half.z >= other.half.z;
  }
};

/// A periodic axis shorter than this many radii is collapsed. On a longer one, blocks span half at most.
constexpr double fewest_radii_to_search = 4.5;

class CellIndex {
 public:
  /// A good width and height for the rows.
  static double cell_side(const Window& window, size_t count, double range, const Kernels& kernels);

  /// All `points` are in the window. Those from `own` on are ghosts.
  void build(const Window& window, std::span<const Point> points, size_t own, double side,
             const Kernels& kernels);

  double side() const { return side_; }
  const Window& window() const { return window_; }
  /// The longest range that adjacent rows cover, and the longest that a wide search does.
  double narrow_range() const { return side_ / 1.0005; }
  double wide_range() const { return 1.9 * side_; }
  /// For a search within `range`, which is at most wide_range().
  CellView view(double range) const;
  /// How many pairs a search that stops at `enough` may write.
  size_t room_to_search(size_t enough) const {
    return enough + CellView::seekers_at_once * agents_.size() + CellView::overrun;
  }
  /// The indexed agents, for a search within them.
  Seekers members() const { return {cells_.data(), codes_.data(), agents_.data(), cells_.size()}; }

  /// Writes the cell and the code of each of some points in the window. Those from `own` on are ghosts.
  void locate(std::span<const Point> points, size_t own, uint32_t* cells, uint32_t* codes) const {
    locate_(lattice_, points.first(own), code::own_mark, cells, codes);
    if (own < points.size())
      locate_(lattice_, points.subspan(own), code::ghost_mark, cells + own, codes + own);
  }

 private:
  decltype(Kernels::locate) locate_ = nullptr;
  Window window_;
  Lattice lattice_;
  double side_ = 0;
  uint32_t spare_cells_ = 0;  ///< empty ones at each end of starts_
  Array<uint32_t> starts_, cells_, codes_, agents_;
  Array<uint32_t> unsorted_cells_, unsorted_codes_;
};

}  // namespace halo
