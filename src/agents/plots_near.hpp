// The plots that may put an agent in a box. A world may have 2^40 plots, so they are never listed.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "space/domain.hpp"

namespace halo {

class PlotsNear {
 public:
  PlotsNear(const Domain& domain, const detail::Plots& plots, const Box& box);

  uint64_t size() const { return axes_[0].size * axes_[1].size * axes_[2].size; }
  /// The numbers of the plots rise with `place`, which is below size().
  uint64_t operator[](uint64_t place) const;
  bool contains(uint64_t plot) const;

 private:
  struct Run {
    uint64_t first = 0, end = 0;
  };
  struct Axis {
    uint64_t plots = 0;     ///< near or not
    uint64_t size = 0;      ///< of the runs together
    std::vector<Run> runs;  ///< rising; a periodic wall may part them
  };

  std::array<Axis, 3> axes_;
};

}  // namespace halo
