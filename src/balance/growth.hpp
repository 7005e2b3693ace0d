// Forecasts the load from how each region's agents have grown.
//
// Patches are cut anew in every load report, so the growth of any one is mostly noise. That of a whole region
// is exact. So a region's growth is measured, and its patches only say where in it that growth is.
#pragma once

#include <vector>

#include "balance/loads.hpp"

namespace halo {

class Growth {
 public:
  Growth() = default;
  /// From the loads of a load report, and those of one `steps` before it.
  Growth(const Layout& layout, const Loads& loads, const Loads& last, double steps);

  /// For how many steps a forecast holds. 0 unless agents are being added, and mostly in some regions.
  double foreseeable_steps() const;

  /// The last loads, with their work as it will be after `work_steps`, and their bytes after `byte_steps`.
  Loads forecast(double work_steps, double byte_steps) const;
  /// The sum of a forecast's bytes.
  double bytes_after(double steps) const;

 private:
  /// Of logarithms, in a step.
  struct Region {
    double agents = 0, bytes = 0;  ///< that it holds
    double agent_rate = 0, byte_rate = 0;
    double changed_agents = 0;  ///< over those of its parts that went the same way as the whole
  };
  struct Part {
    Load load;
    NodeIndex region = 0;
    double changed_agents = 0;
  };

  std::vector<Region> regions_;
  std::vector<Part> parts_;
};

}  // namespace halo
