// What one picture shows of a point cloud, as the page gets it.
#pragma once

#include <set>

#include "web/point_cloud.hpp"

namespace halo::web {

/// A name that the cloud does not have counts as none.
struct CloudView {
  std::string cut;  ///< "x", "y" or "z"; none for the whole
  std::string
      colour;  ///< "kind", "owner", "neuron" or a column; none for "neuron" if there are any, or "kind"
  std::string grid;
  std::set<std::string> hidden_kinds;
};

/// Has the same share of every kind that is shown: the largest that gives at most `most_points`.
/// For each point there is x, y, z, `diameters` (0 if unknown), `parents` (the index of a point, or -1) and
/// `values`. An agent that lacks the field takes its root's value, and otherwise has null.
std::string to_json(const PointCloud& cloud, const CloudView& view);

}  // namespace halo::web
