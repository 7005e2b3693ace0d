// How much of a node's memory its state may take.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "agents/model.hpp"

namespace halo {

/// What the program itself may take. A limit below this is one on the state alone.
constexpr uint64_t program_bytes = uint64_t{256} << 20;

/// The part of `limit_bytes` that the state may take, as Block::memory_bytes counts it. The rest is for the
/// program, for migrants and messages in transit (base/memory_credit.hpp), for holes between arrays, and for
/// growth before a run can be stopped.
constexpr uint64_t memory_budget(uint64_t limit_bytes) {
  if (limit_bytes == 0) return std::numeric_limits<uint64_t>::max();
  // A small node has small buffers too.
  return std::max((limit_bytes - std::min(limit_bytes, program_bytes)) / 3 * 2, limit_bytes / 16 * 5);
}

/// How many of the `wanted` threads a node runs. Each has its own searches, buffers and credit, 10 to 15 MiB
/// in all, which must fit beside a full state.
constexpr size_t threads_within(uint64_t limit_bytes, size_t wanted) {
  constexpr uint64_t limit_for_a_thread = uint64_t{64} << 20;
  return limit_bytes <= program_bytes ? wanted : std::min<uint64_t>(wanted, limit_bytes / limit_for_a_thread);
}

/// Shares of that budget. Past the first a run saves and stops. Past the second the machine might run out of
/// memory, and the run ends at once.
constexpr double fullness_to_stop = 1.1;
constexpr double fullness_to_abort = 1.3;

/// About what a state comes to as chunks, before they are compressed: from 0.5 to 0.95.
constexpr double chunk_bytes_per_state_byte = 0.75;

/// About what all of a world's grids and substances take.
inline double grid_memory_bytes(const World& world) {
  // A voxel has a present and a next value, and may have a source and a value between sub-steps.
  constexpr double values_per_voxel = 4;
  // A substance has its equations and the solver's vectors besides, and more if its diffusion varies.
  constexpr double solver_values_per_voxel = 5, varying_values_per_voxel = 9;
  const auto bytes_of_values = [](const auto& grid) {
    return 1.0 * sizeof(double) * grid.voxels[0] * grid.voxels[1] * grid.voxels[2];
  };
  double bytes = 0;
  for (const GridSettings& grid : world.grids) bytes += values_per_voxel * bytes_of_values(grid);
  for (const auto& [settings, handle] : world.substances) {
    const bool varying = settings.fixed || settings.relative_diffusion;
    bytes += (solver_values_per_voxel + (varying ? varying_values_per_voxel : 0)) * bytes_of_values(settings);
  }
  return bytes;
}

/// Budgets without a limit add up to more than an integer holds.
constexpr uint64_t whole_bytes(double bytes) { return static_cast<uint64_t>(std::min(bytes, 0x1p63)); }

template <class Number>
constexpr double mebibytes(Number bytes) {
  return static_cast<double>(bytes) / (1 << 20);
}

}  // namespace halo
