#include "agents/plots_near.hpp"

#include <algorithm>

namespace halo {

// Each axis is halved until a stretch of plots is wholly near or wholly far.
PlotsNear::PlotsNear(const Domain& domain, const detail::Plots& plots, const Box& box) {
  const double reach = domain.resolution();  // rounding can carry an agent over a face
  for (size_t axis = 0; axis < 3; ++axis) {
    Axis& along = axes_[axis];
    along.plots = plots.along(axis);
    for (std::vector<Run> open{{0, along.plots}}; !open.empty();) {
      const auto [first, end] = open.back();
      open.pop_back();
      Box slice = box;
      slice.low[axis] = plots.edge(axis, first);
      slice.high[axis] = plots.edge(axis, end);
      if (!domain.near(slice, box, reach)) continue;
      if (end - first > 1 && (slice.low[axis] < box.low[axis] || slice.high[axis] > box.high[axis])) {
        open.insert(open.end(), {{(first + end) / 2, end}, {first, (first + end) / 2}});
        continue;
      }
      if (along.runs.empty() || along.runs.back().end != first) along.runs.push_back({first, first});
      along.runs.back().end = end;
      along.size += end - first;
    }
  }
}

uint64_t PlotsNear::operator[](uint64_t place) const {
  uint64_t plot = 0, stride = 1;
  for (const Axis& along : axes_) {
    uint64_t skipped = place % along.size;
    const Run* run = along.runs.data();
    for (; skipped >= run->end - run->first; ++run) skipped -= run->end - run->first;
    plot += stride * (run->first + skipped);
    stride *= along.plots;
    place /= along.size;
  }
  return plot;
}

bool PlotsNear::contains(uint64_t plot) const {
  for (const Axis& along : axes_) {
    const uint64_t index = plot % along.plots;
    if (std::ranges::none_of(along.runs, [&](Run run) { return run.first <= index && index < run.end; }))
      return false;
    plot /= along.plots;
  }
  return true;
}

}  // namespace halo
