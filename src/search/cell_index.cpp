#include "search/cell_index.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace halo {
namespace {

using code::ticks_per_width;

/// Covering only a colony costs a second sort, and a few strangers in each search.
constexpr size_t fewest_agents_in_a_colony = 64, agents_in_a_crowded_cell = 12;
constexpr double colony_side_in_ranges = 1.25;
/// With more indexed agents for each seeker, most cache lines of an index are not needed.
constexpr size_t most_agents_to_warm_for_a_seeker = 100;

double cells_along(double half, double side) {
  return static_cast<double>(static_cast<int64_t>(2 * half / side * (1 + 1e-6)) + 1);
}

Vec3 from_centre(const Members& members, uint32_t slot) {
  return nearest_image(members.positions.at(slot) - members.window.centre, members.positions.period);
}

/// About so many cubes of `side` round `middle`, but no more on any axis than `bulk` needs.
Window colony_window(Window bulk, Vec3 middle, double cubes, double side) {
  std::array<size_t, 3> axes{0, 1, 2};
  std::ranges::sort(axes, {}, [&](size_t axis) { return bulk.half[axis]; });
  // What a short axis does not need is left to the longer ones.
  for (double left = 3; const size_t axis : axes) {
    const double needed = 2 * bulk.half[axis] / side + 1, fair = std::max(std::pow(cubes, 1 / left--), 2.0);
    if (needed > fair) {
      bulk.centre[axis] = middle[axis];
      bulk.half[axis] = (fair - 1) * side / 2;
    }
    cubes /= std::min(needed, fair);
  }
  return bulk;
}

}  // namespace

void Members::find_bulk(double margin) {
  const size_t samples = std::min(slots.size(), 32 + slots.size() / 128);
  Box bounds{window.half, -window.half};
  const double stride =
      (static_cast<double>(slots.size()) - 0.5) / std::max(static_cast<double>(samples) - 1, 1.0);
  const auto slot_of = [&](size_t sample) {
    return slots[static_cast<size_t>(stride * static_cast<double>(sample))];
  };
  const size_t bytes = detail::Space{positions.resolution}.position_bytes();
  for (size_t sample = 0; sample < samples; ++sample)
    detail::prefetch(positions.column, slot_of(sample) * bytes);
  for (size_t sample = 0; sample < samples; ++sample) {
    const Vec3 at = from_centre(*this, slot_of(sample));
    bounds = {{std::min(bounds.low.x, at.x), std::min(bounds.low.y, at.y), std::min(bounds.low.z, at.z)},
              {std::max(bounds.high.x, at.x), std::max(bounds.high.y, at.y), std::max(bounds.high.z, at.z)}};
  }
  for (size_t axis = 0; axis < 3; ++axis) {
    const double half = window.half[axis];
    const double unseen = margin + std::abs(bounds.size()[axis]) / static_cast<double>(samples + 1);
    const double low = std::max(std::min(bounds.low[axis], half) - unseen, -half);
    const double high = std::min(std::max(bounds.high[axis], -half) + unseen, half);
    bulk.centre[axis] = (low + high) / 2;
    bulk.half[axis] = std::max((high - low) / 2, std::min(margin, half));
  }
}

// Wide rows mean few visits, but coarse codes, which let more strangers through. Empty cells cost time to
// clear and to sum.
double CellIndex::cell_side(Vec3 half, size_t count, double range, const SearchKernels& kernels) {
  const double full_visit = kernels.has_large_cells ? 10 : 5.5;
  const double agents = static_cast<double>(count) + 64;
  const double for_one_each = std::cbrt(8 * half.x / agents * half.y * half.z);
  const double least = std::max({range * 1.001, std::max({half.x, half.y, half.z}) * 0x1p-16,
                                 std::isfinite(for_one_each) ? for_one_each : 0});
  for (double side = least;; side *= 1.0625) {
    const double per_cube =
        agents / (cells_along(half.x, side) * cells_along(half.y, side) * cells_along(half.z, side));
    const double per_visit = per_cube * (2 * range / side + 1.0 * code::ticks_per_length / ticks_per_width);
    if (per_cube > 1 && (per_visit > full_visit || side > 3.5 * range)) return side;
  }
}

void CellIndex::build(const Members& members, double range, double side, const SearchKernels& kernels) {
  locate_ = kernels.locate;
  sort(members, members.bulk, side, kernels);
  const double colony_side = colony_side_in_ranges * range;
  if (side < 2 * colony_side) return;
  if (const std::optional<Vec3> middle = crowded_place(members)) {
    const double cubes = static_cast<double>(slots_.size()) + 64;
    sort(members, colony_window(members.bulk, *middle, cubes, colony_side), colony_side, kernels);
  }
}

CellIndex CellIndex::compact_copy() const {
  CellIndex copy;
  copy.locate_ = locate_;
  copy.lattice_ = lattice_;
  copy.side_ = side_;
  copy.spare_cells_ = spare_cells_;
  for (const auto column : {&CellIndex::starts_, &CellIndex::codes_, &CellIndex::slots_}) {
    (copy.*column).reserve((this->*column).size() + CellView::overrun);
    (copy.*column).append(this->*column);
  }
  return copy;
}

void CellIndex::warm_for(size_t seekers) const {
  if (seekers < slots_.size() / most_agents_to_warm_for_a_seeker) return;
  const size_t empty_cells = size_t{spare_cells_} + lattice_.slab_cells;  // at each end
  read_through(starts_.data() + empty_cells, (starts_.size() - 2 * empty_cells) * sizeof(uint32_t));
  read_through(codes_.data(), codes_.size() * sizeof(uint32_t));
}

std::optional<Vec3> CellIndex::crowded_place(const Members& members) const {
  constexpr size_t samples = 16;
  if (slots_.size() < fewest_agents_in_a_colony) return std::nullopt;
  const uint32_t* const starts = starts_.data() + spare_cells_;
  std::span<const uint32_t> fullest;
  size_t companions = 0;
  for (size_t sample = 0; sample < samples; ++sample) {
    const uint32_t cell = cells_[(2 * sample + 1) * slots_.size() / (2 * samples)];
    const std::span in_cell(slots_.data() + starts[cell], slots_.data() + starts[cell + 1]);
    companions += in_cell.size();
    if (in_cell.size() > fullest.size()) fullest = in_cell;
  }
  if (companions < samples * agents_in_a_crowded_cell) return std::nullopt;
  Vec3 sum;
  for (const uint32_t slot : fullest) sum += from_centre(members, slot);
  return sum / static_cast<double>(fullest.size());
}

void CellIndex::sort(const Members& members, Window covered, double side, const SearchKernels& kernels) {
  // A layer of empty cells all round spares the search any test of bounds.
  std::array<uint32_t, 3> counts{};
  for (size_t axis = 0; axis < 3; ++axis) {
    const double period = members.positions.period[axis];
    double wave = 4 * covered.half[axis];
    // If the window meets itself round a periodic wall, the folds must meet there too.
    if (members.window.half[axis] > 0.499 * period) wave = period / std::max(std::floor(period / wave), 1.0);
    const double per_wave = wave > 0 ? 1 / wave : 0;
    lattice_.axes[axis] = {.centre = members.window.centre[axis],
                           .period = std::isinf(period) ? 0 : period,
                           .per_period = 1 / period,
                           .per_wave = per_wave,
                           .phase = 0.25 - covered.centre[axis] * per_wave,
                           .ticks_per_wave = wave / side * ticks_per_width};
    counts[axis] = static_cast<uint32_t>(cells_along(wave / 4, side)) + 2;
  }
  side_ = side;
  counts[0] <<= code::width_bits - code::length_bits;
  lattice_.row_cells = counts[0];
  lattice_.slab_cells = counts[0] * counts[1];

  const size_t count = members.slots.size();
  for (Array<uint32_t>* column : {&cells_, &codes_, &slots_, &unsorted_cells_, &unsorted_codes_}) {
    column->resize(count + CellView::overrun);
    column->resize(count);
  }
  uint32_t* const cells = unsorted_cells_.data();
  locate(members.positions, members.slots, members.own, cells, unsorted_codes_.data());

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
    slots_[place] = members.slots[i];
  }
  std::fill_n(cells_.end(), CellView::overrun, INT32_MAX);  // beyond every seeker's reach
}

CellView CellIndex::view(double range) const {
  // Rounding down to ticks changes each of the three differences by less than one.
  const double ticks = range / side_ * ticks_per_width + 0.01;
  const auto squared = [](double length) { return static_cast<int32_t>(length * length) + 1; };
  return {.starts = starts_.data() + spare_cells_,
          .codes = codes_.data(),
          .agents = slots_.data(),
          .row_cells = lattice_.row_cells,
          .slab_cells = lattice_.slab_cells,
          .limit = squared(ticks + std::numbers::sqrt3) + code::tag_gap * code::tag_gap,
          .reach = static_cast<int32_t>(ticks) + 1,
          .range_squared = squared(ticks)};
}

}  // namespace halo
