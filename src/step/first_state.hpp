// Fills a node's blocks with the first state of an epoch, from the model or from chunks.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <stdexcept>

#include "base/workers.hpp"
#include "step/block_set.hpp"
#include "step/memory_map.hpp"

namespace halo {

/// A region's part of a state takes more memory than it was allowed.
struct DoesNotFit : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class FirstState {
 public:
  /// All must outlive this. Work ends soon once `abandoned` is set.
  FirstState(const StepRules& rules, Workers& workers, const Box& region, const std::atomic<bool>& abandoned);

  /// Before anything is added: a guess at how many agents will be, so that few blocks are cut twice.
  void expect(uint64_t agents);
  /// Sets the local grids' voxels. Throws ModelFailure.
  void generate_grids();
  /// Adds the region's part of the model's population. Throws ModelFailure, or DoesNotFit as soon as that
  /// takes more than `most_bytes`.
  void populate(uint64_t most_bytes);
  /// Adds whatever of the chunk's agents, agent messages and local grids lies in the region. Throws Corrupt,
  /// or DoesNotFit if all together then take more than `most_bytes`. Chunks wait until each thread has some,
  /// so a later call may throw that instead, or `finish`.
  void load(Bytes chunk, uint64_t most_bytes);
  /// Is shown each chunk as it is loaded, one at a time, to take what no block holds.
  std::function<void(const ChunkView&)> take_rest;
  /// Adds the region's part of the model's population to `map`, and not to the blocks. Stops when the map has
  /// more than `most_bytes`, and returns the share that it has done. Throws ModelFailure.
  double map_population(MemoryMap& map, uint64_t most_bytes);

  /// Says which state it is. The agent messages are in the blocks' arrivals, and the blocks are yet to be
  /// sorted.
  std::shared_ptr<const BlockSet> finish(uint64_t state) &&;

 private:
  void add_agents(const ChunkView& chunk, size_t thread);
  void add_rest(const ChunkView& chunk);
  void add_waiting_chunks(bool is_last);
  const BlockSet& blocks();
  void plan_for(const std::vector<Clump>& clumps);
  void cut_overfull_blocks();
  void make_plot(uint64_t plot, detail::Nursery& nursery) const;
  uint64_t memory_bytes();

  const StepRules& rules_;
  Workers& workers_;
  Box region_;
  const std::atomic<bool>& abandoned_;
  std::shared_ptr<const BlockSet> blocks_;
  Bytes agent_messages_;
  std::vector<Bytes> waiting_;
  size_t waiting_bytes_ = 0;
  uint64_t most_loaded_bytes_ = UINT64_MAX;
  uint64_t loaded_bytes_bound_ = 0;  ///< above memory_bytes(), which takes a look at every block
};

}  // namespace halo
