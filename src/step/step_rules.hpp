// What stays the same on one node for a whole epoch, and how far a step can have an effect.
#pragma once

#include <vector>

#include "agents/feedback.hpp"
#include "agents/recorded/plan.hpp"
#include "grid/voxel_store.hpp"
#include "search/rules.hpp"
#include "space/layout.hpp"
#include "step/simd.hpp"

namespace halo {

/// What tests ask of a stepper. No result depends on it.
struct StepTesting {
  bool audits =
      false;  ///< checks searches, links, slots and ghosts in each step, and stops the process if wrong
  uint64_t sort_seed = 0;  ///< if not 0, kinds are sorted at random; if odd, small ones stream too
  std::optional<bool> has_large_cells = {};  ///< as in SearchRules

  /// From HALO_AUDIT and HALO_SORT_SEED, so that whole runs can be tested too.
  static StepTesting from_environment();
};

struct StepRules {
  /// `block_agents` is about how many a block should hold; 0 for the default.
  StepRules(ModelPtr model, Seed seed, NodeIndex self, size_t threads, size_t block_agents,
            Simd simd = Simd::avx512, StepTesting testing = {}, RecordPlanPtr recording = {},
            std::vector<size_t> homes = {});

  const ModelPtr model;
  const Seed seed;
  const NodeIndex self;
  const size_t threads, block_agents;
  const std::vector<size_t> homes;  ///< for each thread, as in Workers
  const std::vector<RowFormat> formats;
  const LocalGrids grids;
  const StepTesting testing;
  const RecordPlanPtr recording;  ///< null if the run records nothing
  const StepKernels kernels;
  const SearchRules search;
  const detail::Space space;
  const std::unique_ptr<SlotStore> store;

  /// A move up to this long is *near*, and concerns only the blocks round it. A longer one is *far*: in a
  /// step that allows those, no block can merge arrivals until every node within their range has sent its
  /// own.
  const double near_move;
  /// Far moves apart, boxes that are farther apart than this cannot affect each other in one step.
  const double reach;

  /// The longest far move of one kind, or of any, in a step. 0 if there can be none.
  double far_move(const Moment& moment, uint32_t kind) const;
  double far_move(const Moment& moment) const;
  /// Whether all blocks wait for each other in every step anyway.
  bool is_lock_step() const;
  /// Whether a step should now stream the kind's next generation (page_writer.hpp).
  bool streams(uint32_t kind) const;
};

}  // namespace halo
