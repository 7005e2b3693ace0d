// The stepper's loops that are written with explicit vectors, once for each level of Simd. They are in
// kernels/.
#pragma once

#include "step/slot_table.hpp"

namespace halo {

/// The moves that need no care: they meet no wall, break no rule and end in the agent's own block.
struct PlainMoves {
  Box targets;  ///< faces included
  double longest = 0;
};

struct StepKernels {
  Simd simd = Simd::scalar;

  /// philox(id, key) of each id.
  void (*draw)(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) = nullptr;

  /// Writes to `next` the first `count` positions of the page. An agent that lives and moves plainly gets the
  /// place that end_of_move would give it, and every other slot becomes vacant. Returns the other agents.
  PageBits (*move)(const PlainMoves& plain, const detail::Outcomes& outcomes, const PageSlots& page,
                   size_t count, const SlotColumns& now, const SlotColumns& next) = nullptr;

  /// The agents of the page that lie in `box`, faces included.
  PageBits (*inside)(const Box& box, const PageSlots& page, const SlotColumns& columns) = nullptr;

  /// Copies whole cache lines, with stores that bypass the caches and need a fence. Null without vectors.
  void (*stream)(std::byte* to, const std::byte* from, size_t bytes) = nullptr;
};

/// The best kernels that this processor can run, up to `most`.
StepKernels step_kernels_for(Simd most);

}  // namespace halo
