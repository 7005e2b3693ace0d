// Computes a pair sum for all of a block's agents at once.
//
// Pairs flow through in batches that stay in the first-level cache: search, exact offsets, the model's
// term, and integer addition. The term is a straight loop over arrays.
#pragma once

#include <array>
#include <vector>

#include "step/surroundings.hpp"

namespace halo {

class PairSums {
 public:
  PairSums(const Model& model, const Kernels& kernels, Surroundings& surroundings);

  /// Forgets the sums of the last block.
  void reset() { computed_.fill(false); }

  /// The sum of each of the block's agents of `kind`, in the block's order.
  const detail::ExactSum* of(uint32_t sum, uint32_t kind);

  /// How many pairs have been evaluated since the last call.
  size_t take_count() { return std::exchange(count_, 0); }

 private:
  /// One term of one sum, as it is being computed.
  struct SumJob {
    const detail::PairSumSpec& sum;
    const detail::PairTerm& term;
    double range;
    const Surroundings::Gathered &selves, &others;
    detail::ExactSum *self_sums, *other_sums;
  };

  Seekers locate(const CellIndex& index, const Surroundings::Gathered& seeking);
  void add_term(const SumJob& job);
  void add_batch(const SumJob& job, const uint32_t* self, const uint32_t* other, size_t count);
  void orient_coincident(const Id* ids);

  const Model& model_;
  Kernels kernels_;
  Surroundings& surroundings_;
  std::array<bool, detail::max_pair_sums> computed_{};
  std::array<std::vector<Array<detail::ExactSum>>, detail::max_pair_sums> sums_;
  Array<uint32_t> seeker_, found_, cells_, codes_, seeking_;
  Array<Point> inside_;
  PairColumns pairs_;
  size_t count_ = 0;
};

}  // namespace halo
