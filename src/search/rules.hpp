// What all the searches of a node share.
#pragma once

#include <atomic>
#include <vector>

#include "search/kernels.hpp"

namespace halo {

/// On a periodic axis of at least so many radii, a block should span half at most. A longer block is folded
/// onto itself, and its searches then test twice as many pairs.
constexpr double fewest_radii_to_search = 4.5;

struct SearchRules {
  struct Kind {
    bool is_seen = false;
    /// How far an agent may stray from its anchor before it is fast. 0 if none is ever anchored.
    double skin = 0;
    double extent_tick = 0;  ///< 0 if its extents are not used
    Marking marking;
    std::vector<uint32_t> subpopulations;
    std::vector<uint32_t> partners;  ///< the other kinds in its pair terms
  };

  /// With `audits`, every answer is compared with a plain search, and the process stops if they differ.
  /// The size of cells suits the processor, unless `has_large_cells` is given.
  SearchRules(const Model& its_model, Simd most, bool with_audits, std::optional<bool> has_large_cells = {});

  Positions positions(const detail::Crowd& crowd) const {
    return {crowd.positions, domain.resolution(), domain.period()};
  }
  /// Holds all that is within `reach` of the box.
  Window window(const Box& box, double reach) const;
  /// Sets the period that costs least, if this share of the kind's agents turns fast in each step.
  void plan_renewals(uint32_t kind, double turning_fast) const;
  void allow_keeping(uint64_t more_bytes) const {
    room_to_keep = static_cast<int64_t>(std::min<uint64_t>(more_bytes, INT64_MAX / 2));
  }

  const Model& model;
  const Domain& domain;
  const SearchKernels kernels;
  const bool audits;
  std::vector<Kind> kinds;
  double widest_skin = 0;
  double direct = 0;  ///< as in PairGeometry
  /// False while the node has no memory to spare. Sources then give up their anchors, and nothing is kept.
  mutable std::atomic<bool> may_keep = true;
  /// By how many bytes what the blocks keep may grow, until the node next counts its memory.
  mutable std::atomic<int64_t> room_to_keep = INT64_MAX / 2;
  /// For each kind: its anchors are renewed in the states that this divides, or never if it is 0. All sources
  /// do that together, since a block lists its pairs anew whenever one that it reads has new anchors.
  mutable std::vector<std::atomic<uint64_t>> renewal_periods;
  mutable std::atomic<uint64_t> anchorings = 0;  ///< gives each setting of anchors a number of its own
};

}  // namespace halo
