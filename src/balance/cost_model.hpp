// Tells apart what space costs from how slow its machine is.
//
// A patch's cost is *counted*: agents by kind, pairs, voxels and crowding, with weights that are fitted to
// the times of the whole cluster. Counts have no noise, so growth and clumps can be followed at once. A
// machine's slowness is its time over those counts.
//
// A rule may be costly in ways that no count shows. A patch that differs much from the rest of its node, for
// three load reports, is taken to be such a place, and its cost is *timed* instead. Until then the difference
// is put down to the machine. The patch stays timed, on whichever node, until its time agrees with its counts
// again, or until its whole node takes as long as an ordinary machine would.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "balance/summary.hpp"

namespace halo {

struct Costs {
  Loads loads;  ///< whose work is in seconds of one thread of slowness 1
  /// Of each node in this load report, if any of its space could be counted.
  std::vector<std::optional<double>> slowness;
};

class CostModel {
 public:
  explicit CostModel(double radius);

  /// There is a summary, and a slowness from earlier load reports, for each node. In the fit of the weights,
  /// `weight` is this load report's share against all earlier ones. The layout only speeds up searches.
  Costs price(const Layout& layout, std::span<const LoadSummary> summaries,
              std::span<const double> usual_slowness, double noise, double weight);

 private:
  /// Follows differences between times and counts from load report to load report.
  class Doubt {
   public:
    /// The part of each difference, which is given as work, that has not lasted for three load reports.
    Loads unproven(const Layout& layout, Loads differences);

   private:
    std::array<Loads, 2> lasting_;  ///< seen in the last load report, and in the last two
  };

  using Vector = std::array<double, WorkCounts::size + 1>;

  /// Its WorkCounts, and then its agents times their density.
  Vector counts_of(const LoadPatch& patch) const;
  /// In updates of a plain agent.
  double count(const LoadPatch& patch) const;
  void fit(std::span<const LoadSummary> summaries, std::span<const double> usual_slowness, double weight);
  /// Each node's slowness, if it can be told. `timed_before` has an entry for each patch, as `timed_` does.
  std::vector<std::optional<double>> time_machines(std::span<const LoadSummary> summaries,
                                                   std::span<const double> usual_slowness,
                                                   const Loads& timed_before, double contrast);

  double radius_;
  Vector weights_;
  std::array<Vector, WorkCounts::size + 1> products_{};  ///< with `targets_`, the normal equations of the fit
  Vector targets_{};
  double seconds_per_update_ = 0;
  Loads timed_;  ///< the patches of the last load report whose cost was timed, with their counts as work
  Doubt excess_, shortfall_;  ///< of times, against the counts
};

}  // namespace halo
