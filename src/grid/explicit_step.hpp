// One explicit step of a grid, for the blocks' grids and the solver's sub-steps alike.
#pragma once

#include "agents/grid_rule.hpp"
#include "grid/row_arithmetic.hpp"

namespace halo {

/// `from` has a voxel on every side of the row. `source` may be null.
inline void diffuse_row(const GridRule& rule, const double* from, const std::array<ptrdiff_t, 3>& strides,
                        const double* source, size_t width, double* to) {
  const ptrdiff_t row = strides[1], plane = strides[2];
  const Vec3 coupling = rule.coupling;
  const double kept = rule.kept;
  along_row(width, [&](auto at) {
    const auto twice = 2 * at(from);
    const auto x = coupling.x * ((at(from - 1) + at(from + 1)) - twice);
    const auto y = coupling.y * ((at(from - row) + at(from + row)) - twice);
    const auto z = coupling.z * ((at(from - plane) + at(from + plane)) - twice);
    const auto diffused = kept * at(from) + ((x + y) + z);
    const auto value = source != nullptr ? diffused + at(source) : diffused;
    at.set(to, where(magnitude(value) < GridRule::negligible, 0, value));
  });
}

auto with_deposits(const auto& value, const auto& amount, const auto& uptake) {
  return (value + amount) / (1 + uptake);
}

}  // namespace halo
