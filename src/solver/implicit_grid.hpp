// One node's part in a substance's sub-steps: flexible conjugate gradients, preconditioned by a multigrid
// cycle, or by local corrections where that would cross a wall or be too slow. Each cycle
// ends with one round that carries both the correction's margins and the totals, from which every node comes
// to the same verdict.
//
// A result is accepted only with a bound on its error, which needs one on the amplification
// (substance_rule.hpp). If neither the settings nor the survey give that, a *probe* does: the same iteration,
// with the diagonals in place of the gains. Equations for which no bound is found are eliminated on one node.
//
// Errors are a share of the largest value, and a cycle spreads them everywhere. So if a result has values
// that are far smaller, the same iteration solves for the error of these *traces* alone, and then for that of
// the traces among them. Each value is then right beside its own size, whatever goes on to multiply it.
#pragma once

#include "solver/grid_survey.hpp"

namespace halo {

/// No result depends on these.
struct SolverTuning {
  size_t gather_cells = size_t{1} << 17;  ///< see Multigrid
  size_t fan_out = 16;                    ///< see all_reduce
  size_t header_bytes = 0;  ///< room at the start of each message, so that framing it needs no copy
  /// Meters can be read this far from their agents, or as far as the model's longest move if that is more.
  double meter_reach = 0;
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
  /// What one cycle of a sub-step leaves to the next. It is the same on all nodes.
  struct Search {
    bool is_sealed = false;   ///< see Findings
    bool is_local = false;    ///< corrections are the survey's, and not the multigrid's
    bool is_fresh = true;     ///< the residual is computed from the guess. Only then can that be accepted
    double fresh_excess = 0;  ///< of the last such residual
    double curvature = 0;     ///< along `direction_`; 0 to forget that
    double length = 0;        ///< of the last move along it
    /// Bounds on what rounding has added to the guess and to the direction, in the mean of a place with no
    /// way out.
    double drift = 0, direction_drift = 0;
    Equations::Scales scales;
  };

  enum class Goal : uint8_t { amplification, values, traces };

  Task survey(Mail& mail, uint64_t state, const TileArrays& start);
  Task iterate(Mail& mail, uint64_t state, Goal goal, const TileArrays& start, TileArrays& correction);
  Task resolve_traces(Mail& mail, uint64_t state, const TileArrays& start, TileArrays& result);
  Task eliminate(Mail& mail, uint64_t state, const TileArrays& start, TileArrays& result);
  bool is_solved(const Totals& totals, double scale) const;
  bool ends_probe(const Totals& totals);
  Task check_levels(Mail& mail, const TileArrays& result);
  void descend(const Totals& totals, const TileArrays& from, const TileArrays& correction);
  void plan_next_cycle(double excess);
  TileArrays new_zeros() const;

  const SubstanceRule& rule_;
  std::shared_ptr<const Partition> partition_;
  Processors processors_;
  size_t fan_out_;
  Multigrid multigrid_;
  Equations equations_;
  GridSurvey survey_;
  TileArrays guess_, direction_;  ///< none until a sub-step needs a second cycle
  TileArrays trace_residual_;     ///< none until one has traces
  // Of the present sub-step, and the same on all nodes.
  Search search_;
  Findings findings_;
  double amplification_ = 0;  ///< the least bound that is known
  bool has_result_ = false;
  double size_ = 0;          ///< of which the errors of the last iteration are a share
  bool has_traces_ = false;  ///< that iteration may have left some unsolved
};

}  // namespace halo
