// Finds out where a state's memory would lie, without holding the state.
//
// It keeps a sample of the places, drawn by the ids, so the map does not depend on the order of arrival.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "agents/chunk.hpp"
#include "space/layout.hpp"

namespace halo {

/// Counts agents and agent messages at their least size, and no grids. Threads may add to it at once.
class MemoryMap {
 public:
  /// A box of the map holds about `grain_bytes` at most. The model must outlive this.
  MemoryMap(const Model& model, const Box& region, uint64_t grain_bytes);

  /// These ignore what is outside the region.
  void add_agent(uint32_t kind, Id id, Vec3 position);
  void add_agent_message(const AgentMessage& message);
  void add(const ChunkView& chunk);

  /// About the sum of all that was added.
  uint64_t bytes() const { return bytes_; }
  /// Tight around what is in them. Only their bytes are set, which are multiplied by `scale`.
  std::vector<BlockLoad> boxes(double scale = 1);

 private:
  struct Point {
    Vec3 place;
    uint32_t bytes = 0;
    float draw = 0;  ///< from 0 to 1
  };

  void add(ByteView key, Vec3 place, size_t bytes);
  bool is_kept(const Point& point) const;
  uint64_t weight_of(const Point& point) const { return std::max<uint64_t>(point.bytes, stride_bytes_); }

  const Model& model_;
  Box region_;
  uint64_t grain_bytes_;
  std::atomic<uint64_t> stride_bytes_;  ///< one point is kept in so many
  std::atomic<uint64_t> bytes_ = 0;
  std::mutex mutex_;
  std::vector<Point> points_;
};

}  // namespace halo
