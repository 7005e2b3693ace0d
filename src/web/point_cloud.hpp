// A few agents of a saved step, enough for a picture, at a cost that does not grow with the save.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "output/saved_run.hpp"

namespace halo::web {

struct CloudLimits {
  uint64_t points = 60'000;                  ///< about this many are kept
  uint64_t read_bytes = uint64_t{64} << 20;  ///< as stored; one parcel more may be read
};

struct PointCloud {
  struct Region {
    Box box;
    uint32_t owner = 0;
  };

  uint64_t run = 0, step = 0, agents = 0;
  uint64_t saved_bytes = 0;
  double share_read = 1;  ///< below 1, the points come from some evenly spaced blocks
  Vec3 world_size;
  std::vector<std::string> kinds, owners;  ///< no owners if the layout is not recorded
  std::vector<Region> regions;

  /// One value for each point: x, y, z, "kind", "owner" and the agents' numbers, named as in a CSV file.
  /// NaN where a point's kind has no such field.
  std::map<std::string, std::vector<float>> columns;

  size_t points() const { return columns.at("x").size(); }
  /// With the positions, and the column `colour`, or the kinds if there is no such column.
  std::string to_json(const std::string& colour) const;
};

/// Of the last saved step. `world` is the run's model's.
PointCloud read_cloud(SavedRun& run, const World& world, const CloudLimits& limits);

}  // namespace halo::web
