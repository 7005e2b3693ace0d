// Computes a pair sum for a block's agents.
//
// Pairs of two anchored agents are kept from step to step, and those with a fresh one are searched for. Both
// flow through in batches that stay in the first-level cache: exact offsets, the model's term, and integer
// addition. Kept pairs within a kind wait until a rule asks for a sum in their tile (kept_pairs.hpp).
#pragma once

#include <array>
#include <vector>

#include "search/audit.hpp"
#include "search/sum_table.hpp"
#include "search/surroundings.hpp"

namespace halo {

class PairSums {
 public:
  /// `audit` may be null.
  PairSums(const SearchRules& rules, Surroundings& surroundings, SearchAudit* audit);

  /// Forgets the sums of the last block.
  void reset() {
    for (Sum& sum : sums_) sum.is_computed = false;
  }

  /// The sums of the slots of one of the block's pages.
  const detail::ExactSum* of(uint32_t sum, uint32_t kind, uint32_t first_slot);

  /// How many pairs have been measured since the last call.
  size_t take_count() { return std::exchange(count_, 0); }

 private:
  using Group = Surroundings::Group;

  struct Sum;
  /// One term of one sum, as it is being computed.
  struct Job {
    const detail::PairSumSpec& sum;
    const detail::PairTerm& term;
    double range;
    Sum& totals;
    SumTable &self_sums, &other_sums;
  };
  /// A term's kept pairs, as far as they have been added.
  struct Sweep {
    Job job;
    PairGeometry geometry;
    const KeptPairs& pairs;
    size_t next_tile = 0;
  };
  struct Sum {
    std::map<uint32_t, SumTable> tables;  ///< for each kind that has a term
    std::vector<Sweep> sweeps;            ///< for its terms within a kind
    bool is_computed = false, is_dense = false;
    size_t pairs = 0, most_sparse_pairs = 0;  ///< in this block, or the last
  };

  void compute(uint32_t sum);
  void add_term(const Job& job);
  PairGeometry geometry_of(const Job& job, const Group& selves, const Group& others) const;
  void add_fresh_pairs(const Job& job, Group& selves, Group& others);
  /// Lists the pairs to keep, of two anchored groups. Once they are more than a few for each
  /// agent it lists no more, but adds the terms of all itself, and returns false.
  bool list_pairs(const Job& job, Group& selves, Group& others);
  void add_kept_pairs(const Job& job, Group& selves, Group& others);
  size_t pages_in_a_tile(const Job& job, const Group& group) const;
  /// Completes the term for the agents of one page.
  void add_tiles_through(Sweep& sweep, uint32_t first_slot);
  void add_next_tile(Sweep& sweep);
  /// Calls take(self, other, count) with batches of candidates, among which is each pair that is within
  /// `reach`. If both groups are anchored, so is each pair that may drift to within that.
  void search(Group& selves, Group& others, double reach, const auto& take);
  void add_batch(const Job& job, const PairGeometry& geometry, const uint32_t* self, const uint32_t* other,
                 size_t count);
  /// Adds the terms of a batch of the measured pairs, and leaves the others.
  void add_measured(const Job& job);
  void evaluate(const Job& job);
  void accumulate(const Job& job);
  void orient_coincident(uint32_t kind, size_t first);

  const SearchRules& rules_;
  const SearchKernels& kernels_;
  Surroundings& surroundings_;
  SearchAudit* audit_;
  size_t position_bytes_ = detail::Space{rules_.domain.resolution()}.position_bytes();
  std::array<Sum, detail::max_pair_sums> sums_;
  Array<uint32_t> seeker_, found_, cells_, codes_;
  Array<uint32_t> listed_selves_, listed_others_;
  PairColumns pairs_;
  size_t count_ = 0;
};

}  // namespace halo
