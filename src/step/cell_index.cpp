#include "step/cell_index.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace halo {
namespace {

using code::ticks_per_cell;

double cells_along(const Window& window, size_t axis, double side) {
  return window.collapsed[axis] ? 1 : std::floor(2 * window.half[axis] / side * (1 + 1e-6)) + 1;
}

}  // namespace

void sum_before(std::span<uint32_t> counts) {
  using Four [[gnu::vector_size(16)]] = uint32_t;
  const Four none{};
  Four total{};
  for (size_t at = 0; at + 4 <= counts.size(); at += 4) {
    Four four;
    std::memcpy(&four, counts.data() + at, sizeof four);
    Four sums = four + __builtin_shufflevector(four, none, 4, 0, 1, 2);
    sums += __builtin_shufflevector(sums, none, 4, 4, 0, 1);
    four = total + sums - four;
    std::memcpy(counts.data() + at, &four, sizeof four);
    total += __builtin_shufflevector(sums, none, 3, 3, 3, 3);
  }
}

double CellIndex::cell_side(const Window& window, size_t count, double range) {
  // Empty cells cost time to clear and to sum, while a row's first sixteen candidates come free.
  const double most_cells = 2.0 * static_cast<double>(count) + 64;
  const double longest = std::max({window.half.x, window.half.y, window.half.z});
  double side = std::max(range * 1.001, longest * 0x1p-16);
  while (cells_along(window, 0, side) * cells_along(window, 1, side) * cells_along(window, 2, side) >
         most_cells) {
    side *= 1.125;
  }
  return side;
}

void CellIndex::build(const Window& window, std::span<const Point> points, size_t own, double side,
                      const Kernels& kernels) {
  // A layer of empty cells all round spares the search any test of bounds.
  std::array<uint32_t, 3> counts{};
  for (size_t axis = 0; axis < 3; ++axis) {
    const double scale = window.collapsed[axis] ? 0 : ticks_per_cell / side;
    const double period = window.period[axis];
    lattice_.axes[axis] = {window.centre[axis], scale, window.half[axis] * scale + ticks_per_cell + 1e-6,
                           std::isinf(period) ? 0 : period, 1 / period};
    counts[axis] = static_cast<uint32_t>(cells_along(window, axis, side)) + 2;
  }
  locate_ = kernels.locate;
  window_ = window;
  side_ = side;
  lattice_.row_cells = counts[0];
  lattice_.slab_cells = counts[0] * counts[1];

  const size_t count = points.size();
  for (Array<uint32_t>* column : {&cells_, &codes_, &agents_, &unsorted_cells_, &unsorted_codes_}) {
    column->reserve(count + CellView::overrun);
    column->resize(count);
  }
  uint32_t* const cells = unsorted_cells_.data();
  locate(points, own, cells, unsorted_codes_.data());

  // A counting sort. Spare cells let a wide search start from the outermost, should rounding fill it.
  spare_cells_ = 2 * (lattice_.slab_cells + lattice_.row_cells + 1);
  starts_.assign(size_t{lattice_.slab_cells} * counts[2] + 2 * size_t{spare_cells_} + CellView::overrun, 0);
  uint32_t* const next = starts_.data() + spare_cells_ + 1;
  for (size_t i = 0; i < count; ++i) ++next[cells[i]];
  sum_before({next, starts_.end()});
  for (uint32_t i = 0; i < count; ++i) {
    const uint32_t place = next[cells[i]]++;
    cells_[place] = cells[i];
    codes_[place] = unsorted_codes_[i];
    agents_[place] = i;
  }
}

CellView CellIndex::view(double range) const {
  // Rounding down to ticks changes each of the three differences by less than one.
  const double ticks = range / side_ * ticks_per_cell + 1.74;
  return {.starts = starts_.data() + spare_cells_,
          .codes = codes_.data(),
          .agents = agents_.data(),
          .row_cells = lattice_.row_cells,
          .slab_cells = lattice_.slab_cells,
          .limit = static_cast<int32_t>(ticks * ticks) + 1 + code::mark_gap * code::mark_gap,
          .reach = static_cast<uint32_t>(ticks),
          .wide = range > narrow_range()};
}

}  // namespace halo
