#include "reference/search.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace halo {

CellList::CellList(const Domain& domain, const Population& agents, PlainSearch search)
    : domain_(domain),
      agents_(agents),
      starts_(std::bit_ceil(agents.size() + 3) + 1),
      entries_(agents.size()) {
  // With one cell for the whole world, every agent is looked at.
  for (size_t axis = 0; axis < 3 && search == PlainSearch::cells; ++axis) {
    const double fit = domain.size()[axis] / (domain.radius() + domain.slack());
    // Odd, or a column of cells could fall in a single bucket.
    cells_[axis] = (static_cast<uint64_t>(std::clamp(fit, 1.0, 1e6)) - 1) | 1;
  }
  const auto cell_of = [&](Vec3 at) {
    return cell_at(coordinate(at, 0), coordinate(at, 1), coordinate(at, 2));
  };
  for (size_t agent = 0; agent < agents.size(); ++agent)
    ++starts_[bucket_of(cell_of(agents.position(agent)))];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  for (uint32_t agent = 0; agent < agents.size(); ++agent) {
    const Vec3 position = agents.position(agent);
    const uint64_t cell = cell_of(position);
    entries_[--starts_[bucket_of(cell)]] = {position, cell, agent};
  }
}

uint64_t CellList::coordinate(Vec3 position, size_t axis) const {
  if (cells_[axis] == 1) return 0;
  const double place = position[axis] / domain_.size()[axis] * static_cast<double>(cells_[axis]);
  return std::min(static_cast<uint64_t>(place), cells_[axis] - 1);
}

CellList::Adjacent CellList::adjacent(Vec3 position, size_t axis) const {
  const uint64_t own = coordinate(position, axis);
  const uint64_t last = cells_[axis] - 1;
  const bool wraps = domain_.periodic(axis) && cells_[axis] >= 3;
  Adjacent near;
  if (own > 0 || wraps) near.cells[near.count++] = own > 0 ? own - 1 : last;
  near.cells[near.count++] = own;
  if (own < last || wraps) near.cells[near.count++] = own < last ? own + 1 : 0;
  return near;
}

void CellList::neighbours(Id self, Vec3 position, std::vector<Sighting>& found) const {
  found.clear();
  const auto look_in = [&](uint64_t first_cell, uint64_t last_cell) {
    const size_t end = starts_[bucket_of(last_cell) + 1];
    for (size_t i = starts_[bucket_of(first_cell)]; i < end; ++i) {
      const Entry& other = entries_[i];
      const Vec3 offset = domain_.offset(position, other.position);
      if (dot(offset, offset) < domain_.radius() * domain_.radius() && first_cell <= other.cell &&
          other.cell <= last_cell && agents_.ids[other.agent] != self) {
        found.push_back({offset, other.agent});
      }
    }
  };
  const Adjacent x = adjacent(position, 0), y = adjacent(position, 1), z = adjacent(position, 2);
  for (size_t k = 0; k < z.count; ++k) {
    for (size_t j = 0; j < y.count; ++j) {
      const uint64_t row = cell_at(0, y.cells[j], z.cells[k]);
      const uint64_t first = row + x.cells[0], last = row + x.cells[x.count - 1];
      if (first <= last && bucket_of(first) <= bucket_of(last)) {
        look_in(first, last);  // nothing wraps, so the three cells lie side by side
      } else {
        for (size_t i = 0; i < x.count; ++i) look_in(row + x.cells[i], row + x.cells[i]);
      }
    }
  }
  std::ranges::sort(found, {}, [&](const Sighting& seen) { return agents_.ids[seen.index]; });
}

}  // namespace halo
