#include "step/cell_index.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

namespace halo {
namespace {

using code::ticks_per_width;

/// Folding costs a second sort, and a few strangers in each search.
constexpr size_t fewest_agents_to_fold = 64, agents_in_a_crowded_cell = 12;
constexpr double folded_side_in_ranges = 1.25;

double cells_along(const Window& window, size_t axis, double side) {
  return window.collapsed[axis] ? 1 : std::floor(2 * window.half[axis] / side * (1 + 1e-6)) + 1;
}

}  // namespace

// Wide rows mean few visits, but coarse codes, which let more strangers through. Empty cells cost time to
// clear and to sum.
double CellIndex::cell_side(const Window& window, size_t count, double range, const Kernels& kernels) {
  const double full_visit = kernels.simd == Simd::avx512 ? 10 : 5.5;
  const double longest = std::max({window.half.x, window.half.y, window.half.z});
  for (double side = std::max(range * 1.001, longest * 0x1p-16);; side *= 1.0625) {
    const double cubes =
        cells_along(window, 0, side) * cells_along(window, 1, side) * cells_along(window, 2, side);
    const double per_cube = (static_cast<double>(count) + 64) / cubes;
    const double per_visit = per_cube * (2 * range / side + 1.0 * code::ticks_per_length / ticks_per_width);
    if (per_cube > 1 && (per_visit > full_visit || side > 3.5 * range)) return side;
  }
}

void CellIndex::build(const Window& window, std::span<const Point> points, size_t own, double range,
                      double side, const Kernels& kernels) {
  locate_ = kernels.locate;
  window_ = window;
  fold_.reset();
  sort(window, points, own, side, kernels);
  const double folded_side = folded_side_in_ranges * range;
  if (side < 2 * folded_side) return;
  if (const std::optional<Vec3> middle = crowded_place(points)) {
    fold_.emplace(window, *middle, static_cast<double>(points.size()) + 64, folded_side);
    sort(fold_->folded(), points, own, folded_side, kernels);
  }
}

std::optional<Vec3> CellIndex::crowded_place(std::span<const Point> points) const {
  constexpr size_t samples = 16;
  if (points.size() < fewest_agents_to_fold) return std::nullopt;
  const uint32_t* const starts = starts_.data() + spare_cells_;
  std::span<const uint32_t> fullest;
  size_t companions = 0;
  for (size_t sample = 0; sample < samples; ++sample) {
    const uint32_t cell = cells_[(2 * sample + 1) * points.size() / (2 * samples)];
    const std::span members(agents_.data() + starts[cell], agents_.data() + starts[cell + 1]);
    companions += members.size();
    if (members.size() > fullest.size()) fullest = members;
  }
  if (companions < samples * agents_in_a_crowded_cell) return std::nullopt;
  Vec3 sum;
  for (const uint32_t agent : fullest) sum += points[agent].vector();
  return sum / static_cast<double>(fullest.size());
}

void CellIndex::locate_marked(std::span<const Point> points, uint32_t mark, uint32_t* cells,
                              uint32_t* codes) const {
  if (!fold_) return locate_(lattice_, points, mark, cells, codes);
  std::array<Point, 64> folded;
  for (size_t first = 0; first < points.size(); first += folded.size()) {
    const size_t count = std::min(folded.size(), points.size() - first);
    std::ranges::transform(points.subspan(first, count), folded.begin(), std::cref(*fold_));
    locate_(lattice_, std::span(folded).first(count), mark, cells + first, codes + first);
  }
}

void CellIndex::sort(const Window& window, std::span<const Point> points, size_t own, double side,
                     const Kernels& kernels) {
  // A layer of empty cells all round spares the search any test of bounds.
  std::array<uint32_t, 3> counts{};
  for (size_t axis = 0; axis < 3; ++axis) {
    const double scale = window.collapsed[axis] ? 0 : ticks_per_width / side;
    const double period = window.period[axis];
    lattice_.axes[axis] = {window.centre[axis], scale, window.half[axis] * scale + ticks_per_width + 1e-6,
                           std::isinf(period) ? 0 : period, 1 / period};
    counts[axis] = static_cast<uint32_t>(cells_along(window, axis, side)) + 2;
  }
  side_ = side;
  counts[0] <<= code::width_bits - code::length_bits;
  lattice_.row_cells = counts[0];
  lattice_.slab_cells = counts[0] * counts[1];

  const size_t count = points.size();
  for (Array<uint32_t>* column : {&cells_, &codes_, &agents_, &unsorted_cells_, &unsorted_codes_}) {
    column->reserve(count + CellView::overrun);
    column->resize(count);
  }
  uint32_t* const cells = unsorted_cells_.data();
  locate(points, own, cells, unsorted_codes_.data());

  // A counting sort. Spare cells give a wide search one more layer.
  spare_cells_ = lattice_.slab_cells + 2 * lattice_.row_cells;
  starts_.assign(size_t{lattice_.slab_cells} * counts[2] + 2 * size_t{spare_cells_} + CellView::overrun, 0);
  uint32_t* const next = starts_.data() + spare_cells_ + 1;
  for (size_t i = 0; i < count; ++i) ++next[cells[i]];
  kernels.sum_before({next, starts_.end()});
  for (uint32_t i = 0; i < count; ++i) {
    const uint32_t place = next[cells[i]]++;
    cells_[place] = cells[i];
    codes_[place] = unsorted_codes_[i];
    agents_[place] = i;
  }
  std::fill_n(cells_.end(), CellView::overrun, INT32_MAX);  // beyond every seeker's reach
}

CellView CellIndex::view(double range) const {
  // Rounding down to ticks changes each of the three differences by less than one.
  const double ticks = range / side_ * ticks_per_width + 0.01;
  const auto squared = [](double length) { return static_cast<int32_t>(length * length) + 1; };
  return {.starts = starts_.data() + spare_cells_,
          .codes = codes_.data(),
          .agents = agents_.data(),
          .row_cells = lattice_.row_cells,
          .slab_cells = lattice_.slab_cells,
          .limit = squared(ticks + std::numbers::sqrt3) + code::mark_gap * code::mark_gap,
          .reach = static_cast<int32_t>(ticks) + 1,
          .range_squared = squared(ticks)};
}

}  // namespace halo
