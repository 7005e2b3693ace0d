// Computes a pair sum for all of a block's agents at once.
//
// Pairs flow through in batches that stay in the first-level cache: search, exact offsets, the model's
// term, and integer addition. Each stage but the last is a straight loop over arrays, and vectorises.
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

 private:
  static constexpr size_t batch_pairs = 256;
  template <class T>
  struct alignas(64) Column : std::array<T, batch_pairs> {};

  /// One term of one sum, as it is being computed.
  struct Job {
    const detail::PairSumSpec& sum;
    const detail::PairTerm& term;
    double range;
    const Surroundings::Gathered &selves, &others;
    detail::ExactSum *self_sums, *other_sums;
  };

  Seekers locate(const CellIndex& index, const Surroundings::Gathered& seeking);
  void add_term(const Job& job);
  void add_batch(const Job& job, const uint32_t* self, const uint32_t* other, size_t count);
  void measure(const Job& job, const uint32_t* self, const uint32_t* other, size_t count);
  void orient(const Job& job, size_t count);
  void accumulate(const Job& job, size_t count);

  const Model& model_;
  Kernels kernels_;
  Surroundings& surroundings_;
  std::array<bool, detail::max_pair_sums> computed_{};
  std::array<std::vector<Array<detail::ExactSum>>, detail::max_pair_sums> sums_;
  Array<uint32_t> seeker_, found_, cells_, codes_, seeking_;
  Array<Point> inside_;

  Column<Point> differences_;
  Column<double> dx_, dy_, dz_;
  Column<uint32_t> self_, other_;
  Column<int32_t> kept_, x_, y_, z_;
  Column<std::array<int32_t, 4>> terms_;
};

}  // namespace halo
