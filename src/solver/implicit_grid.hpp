// One node's part in a substance's sub-steps: flexible conjugate gradients, preconditioned by a multigrid
// cycle. Each cycle ends with one round that carries both the correction's margins and the totals, from
// which every node comes to the same verdict.
#pragma once

#include "solver/equations.hpp"

namespace halo {

/// No result depends on these.
struct SolverTuning {
  size_t gather_cells = size_t{1} << 17;  ///< see Multigrid
  size_t fan_out = 16;                    ///< see all_reduce
  size_t header_bytes = 0;  ///< room at the start of each message, so that framing it needs no copy
};

class ImplicitGrid {
 public:
  /// Of values, round a tile.
  static constexpr int32_t margin = Multigrid::margin + 1;

  ImplicitGrid(const World& world, const SubstanceRule& rule, const Layout& layout,
               std::shared_ptr<const Partition> partition, Processors processors, SolverTuning tuning);

  /// Goes on under a partition that gives us the same tiles, or does nothing if it is the one that we have.
  void follow(const Layout& layout, const std::shared_ptr<const Partition>& partition);

  Equations& equations() { return equations_; }

  /// Replaces `values` by those at the sub-step's end. Throws ModelFailure.
  Task sub_step(Mail& mail, uint64_t state, SharedArrays& values);

  uint64_t memory_bytes();

 private:
  std::optional<double> scale_if_solved(const Totals& totals) const;
  void descend(const Totals& totals, bool first, const TileArrays& from, const TileArrays& correction);

  const SubstanceRule& rule_;
  std::shared_ptr<const Partition> partition_;
  Processors processors_;
  size_t fan_out_;
  Multigrid multigrid_;
  Equations equations_;
  TileArrays guess_, direction_;  ///< none until a sub-step needs a second cycle
  double curvature_ = 0;          ///< along `direction_`
};

}  // namespace halo
