// Agents sorted into rows of short cells, each agent with a three-byte position.
//
// A row is at least as wide and as high as the range of a search, and holds about a vector of candidates
// within that range. They are tested with one load, and nearly all that pass are true neighbours. The
// test errs only towards passing: whoever searches makes the exact one.
//
// Few agents in much space get wide rows. If most of them then crowd into a few cells, as a colony among
// distant strays does, the space is folded instead (fold.hpp).
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/array.hpp"
#include "step/fold.hpp"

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

/// A periodic axis shorter than this many radii is collapsed. On a longer one, blocks span half at most.
constexpr double fewest_radii_to_search = 4.5;

class CellIndex {
 public:
  /// A good width and height for the rows.
  static double cell_side(const Window& window, size_t count, double range, const Kernels& kernels);

  /// All `points` are in the window. Those from `own` on are ghosts. Rows are narrower than `side` only if
  /// the space is folded, and then still cover `range`.
  void build(const Window& window, std::span<const Point> points, size_t own, double range, double side,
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
    locate_marked(points.first(own), code::own_mark, cells, codes);
    if (own < points.size()) locate_marked(points.subspan(own), code::ghost_mark, cells + own, codes + own);
  }

 private:
  void locate_marked(std::span<const Point> points, uint32_t mark, uint32_t* cells, uint32_t* codes) const;
  void sort(const Window& window, std::span<const Point> points, size_t own, double side,
            const Kernels& kernels);
  /// The middle of the fullest cell, if the usual agent shares its cell with many.
  std::optional<Vec3> crowded_place(std::span<const Point> points) const;

  decltype(Kernels::locate) locate_ = nullptr;
  Window window_;
  std::optional<Fold> fold_;
  Lattice lattice_;
  double side_ = 0;
  uint32_t spare_cells_ = 0;  ///< empty ones at each end of starts_
  Array<uint32_t> starts_, cells_, codes_, agents_;
  Array<uint32_t> unsorted_cells_, unsorted_codes_;
};

}  // namespace halo
