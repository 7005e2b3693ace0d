// Makes a point cloud from the chunks of one state, which may come in any order and have any shape.
//
// For each section and kind it keeps the agents of lowest rank. Once a sample is full, each further agent
// lowers the highest rank that can still get in, and `thinning` tells the replicas not to send the others.
#pragma once

#include <queue>

#include "output/tables/table.hpp"
#include "web/point_cloud.hpp"

namespace halo::web {

class CloudSampler {
 public:
  CloudSampler(ModelPtr model, uint64_t most_points);

  /// All that could still change the cloud.
  Thinning thinning() const;
  /// `chunk` may be whole, or thinned by any earlier `thinning`.
  void add(const ChunkView& chunk);
  PointCloud finish() && { return std::move(cloud_); }

 private:
  /// Where a kind's fields are, as offsets in a row of its table.
  struct Fields {
    std::vector<Column> columns;
    std::optional<uint32_t> parent, root;
    std::optional<Column> size;
    double diameters_per_size = 1;
  };
  /// The rank and index of each point of one sample, the highest rank on top.
  using Ranks = std::priority_queue<std::pair<uint64_t, size_t>>;

  static Fields fields_of(const Table& table);
  AgentSample wanted(const PointCloud::Section& section, uint32_t kind) const;
  void add_agent(const ChunkView& chunk, uint32_t kind, size_t index, uint64_t rank,
                 PointCloud::Sample& sample, Ranks& ranks) const;

  PointCloud cloud_;
  std::vector<Fields> fields_;  ///< by kind
  std::vector<Ranks> ranks_;    ///< by section, then kind
};

}  // namespace halo::web
