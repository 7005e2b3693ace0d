// Enough of one state for any picture that the page draws, in a size that does not grow with the state.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agents/thinning.hpp"
#include "space/layout.hpp"

namespace halo::web {

struct PointCloud {
  struct Kind {
    std::string name;
    std::vector<std::string> columns;  ///< its numbers, named as in a CSV file; x, y and z come first
    bool has_roots = false;            ///< each agent names the root of its tree
  };
  struct Point {
    uint64_t rank = 0;
    Id id, parent, root;  ///< the last two may be none
    float diameter = 0;   ///< 0 if its kind has no size
  };
  /// All agents of one kind in a section whose rank is at most `last_rank`.
  struct Sample {
    uint64_t last_rank = UINT64_MAX;
    std::vector<Point> points;  ///< in no order
    std::vector<float> values;  ///< the kind's columns, for one point after another
  };
  /// The whole world, or a slab that begins at its middle.
  struct Section {
    std::string cut;  ///< the axis across the slab; empty for the whole
    Box box;
    std::vector<Sample> kinds;
  };
  /// Evenly spaced voxels of a grid, in the plane through the middle of the world.
  struct Slice {
    size_t axis = 0;  ///< across the plane
    VoxelSample voxels;
    std::array<uint32_t, 3> counts{};  ///< of the voxels that are kept
    std::vector<float> values;         ///< x runs fastest
  };

  uint64_t run = 0, step = 0, agents = 0;
  std::string film;           ///< the name of the recorded frames that it is of; empty for a saved step
  double recorded_share = 1;  ///< of the agents, which that film has
  ModelPtr model;
  uint64_t most_points = 0;  ///< in a sample, and in a picture
  std::vector<Kind> kinds;
  std::vector<Section> sections;  ///< the whole is the first
  std::vector<Slice> slices;

  std::optional<Layout> layout;  ///< if it is recorded for this step
  std::vector<std::string> owners;

  /// About how much memory it takes.
  size_t bytes() const {
    size_t sum = 0;
    for (const Section& section : sections) {
      for (const Sample& sample : section.kinds)
        sum += sample.points.capacity() * sizeof(Point) + sample.values.capacity() * sizeof(float);
    }
    for (const Slice& slice : slices) sum += slice.values.size() * sizeof(float);
    return sum;
  }
};

}  // namespace halo::web
