#include "solver/implicit_grid.hpp"

#include <cmath>

namespace halo {
namespace {

/// The value of which errors are a share: the candidate's largest, unless the answer is next to nothing.
double size_of(const Totals& totals) {
  const bool is_supplied = totals.sums[Totals::supply].rounded() > SubstanceRule::negligible_supply;
  return std::max(totals.maxima[is_supplied ? Totals::highest : Totals::largest], GridRule::negligible);
}

}  // namespace

ImplicitGrid::ImplicitGrid(const World& world, const SubstanceRule& rule, const Layout& layout,
                           std::shared_ptr<const Partition> partition, Processors processors,
                           SolverTuning tuning)
    : rule_(rule),
      partition_(std::move(partition)),
      processors_(processors),
      fan_out_(tuning.fan_out),
      multigrid_(world, rule, layout, *partition_, processors, tuning.gather_cells),
      equations_(rule, *partition_, multigrid_, processors) {}

void ImplicitGrid::follow(const Layout& layout, const std::shared_ptr<const Partition>& partition) {
  if (std::exchange(partition_, partition) != partition) multigrid_.plan(layout, *partition);
}

Task ImplicitGrid::sub_step(Mail& mail, uint64_t state, SharedArrays& values) {
  const SharedArrays start = values;
  const std::shared_ptr<TileArrays> correction = partition_->new_arrays();
  bool had_demand = false;
  search_ = {};
  for (int cycle = 0; cycle < rule_.most_cycles; ++cycle) {
    const bool gives_up =
        cycle == SubstanceRule::most_multigrid_cycles && !search_.is_local && !rule_.earlier;
    if (gives_up || (cycle == 0 && rule_.surveyed)) {
      for (Task task = survey(mail, state, *start); task.run();) co_yield next_round;
      search_.is_local = gives_up || search_.is_sealed;
      search_.curvature = 0;
    }
    const TileArrays& guess = cycle == 0 ? *start : guess_;
    if (search_.is_fresh) {
      equations_.set_residual(*start, guess);
    } else {
      equations_.move_residual(*start, search_.length, direction_);
    }
    if (search_.is_local) {
      survey_.correct(*partition_, processors_, multigrid_.finest().residual, *correction);
    } else {
      for (Task task = multigrid_.cycle(mail, *correction); task.run();) co_yield next_round;
    }

    Totals totals =
        equations_.measure(*start, guess, *correction, cycle == 0 ? nullptr : &direction_, search_.scales);
    std::vector<Task> tasks;
    tasks.push_back(partition_->margins.run(mail, *correction, *correction));
    tasks.push_back(all_reduce(mail, partition_->nodes, fan_out_, totals));
    while (run_all(tasks)) co_yield next_round;

    const double supply = totals.sums[Totals::supply].rounded(),
                 demand = totals.sums[Totals::demand].rounded();
    had_demand |= demand > 0;
    if (!std::isfinite(supply + demand)) break;
    if (search_.is_fresh && is_solved(totals)) {
      // The factor makes the mass balance exactly, but would carry some across a wall.
      equations_.finish(guess, demand > 0 && !search_.is_sealed ? supply / demand : 1, *correction);
      partition_->fill_beyond_walls(*correction, processors_.workers);
      values = correction;
      co_return;
    }
    descend(totals, guess, *correction);
    plan_next_cycle(totals);
  }
  rule_.fail_as_unsolved(state, had_demand);
}

/// Fails if the equations have no answer, or none that rounding would leave within the tolerance.
Task ImplicitGrid::survey(Mail& mail, uint64_t state, const TileArrays& start) {
  Findings findings;
  for (Task task = survey_.run(mail, *partition_, fan_out_, equations_, start, findings); task.run();)
    co_yield next_round;
  const double contrast = findings.maxima[Findings::fastest] * findings.maxima[Findings::slowest];
  if (findings.maxima[Findings::piles_up] != 0 ||
      SubstanceRule::rounding * contrast > rule_.settings->tolerance)
    rule_.fail_as_unsolved(state, findings.maxima[Findings::removes] != 0);
  search_.scales.enclosed = findings.maxima[Findings::enclosed];
  search_.is_sealed = findings.maxima[Findings::sealed] != 0;
}

/// If no voxel's residual is above its rate of removal times some number, then no voxel's error is above that
/// number. `excess` tests this, with half of the tolerance. The other half is for the factor that balances
/// mass.
bool ImplicitGrid::is_solved(const Totals& totals) const {
  const double supply = totals.sums[Totals::supply].rounded(), demand = totals.sums[Totals::demand].rounded();
  const auto [largest, change, last_change, highest, excess] = totals.maxima;
  const double tolerance = rule_.settings->tolerance;
  if (last_change > tolerance * (rule_.varying ? std::max(change, largest / 1024) : largest)) return false;
  if (!rule_.earlier && excess > size_of(totals)) return false;
  return std::abs(supply - demand) <= (rule_.earlier ? tolerance : tolerance / 2) * demand ||
         supply <= SubstanceRule::negligible_supply;
}

/// Moves the guess to the least error along the part of the correction that is conjugate to the last move.
void ImplicitGrid::descend(const Totals& totals, const TileArrays& from, const TileArrays& correction) {
  const double overlap = totals.sums[Totals::overlap].rounded();
  double kept = search_.curvature > 0 ? overlap / search_.curvature : 0;
  search_.curvature = totals.sums[Totals::curvature].rounded() - kept * overlap;
  double length = totals.sums[Totals::slope].rounded() / search_.curvature;
  if (!(search_.curvature > 0 && std::isfinite(length))) {
    kept = search_.curvature = 0;
    length = 1;
  }
  search_.length = length;
  for (TileArrays* arrays : {&guess_, &direction_}) {
    if (arrays->empty()) *arrays = arrays_for(partition_->shape.mesh, partition_->held, partition_->self);
  }
  for (size_t tile = 0; tile < guess_.size(); ++tile) {
    processors_.for_each_row(guess_[tile].range(), [&, kept, length](Voxel voxel, size_t width) {
      const double *last = from[tile].at(voxel), *proposed = correction[tile].at(voxel);
      double *const direction = direction_[tile].at(voxel), *const guess = guess_[tile].at(voxel);
      for (size_t i = 0; i < width; ++i) {
        direction[i] = proposed[i] - kept * direction[i];
        guess[i] = last[i] + length * direction[i];
      }
    });
  }
}

/// Local corrections take many cycles, and the rounding error of a fresh residual in each would keep them
/// from converging. So the residual is moved along with the guess until it is half of what is needed. Less
/// would be within its own rounding error, which no guess can remove in a place with no way out.
void ImplicitGrid::plan_next_cycle(const Totals& totals) {
  const double size = size_of(totals), excess = totals.maxima[Totals::excess];
  if (std::exchange(search_.scales.magnifier, rule_.magnifier(size)) != rule_.magnifier(size))
    search_.curvature = 0;
  if (!search_.is_local) return;
  if (search_.is_fresh) search_.fresh_excess = excess;
  search_.is_fresh = excess <= std::min(search_.fresh_excess, size) / 2;
  if (search_.is_fresh) search_.curvature = 0;
}

uint64_t ImplicitGrid::memory_bytes() {
  return multigrid_.memory_bytes() + equations_.memory_bytes() + survey_.memory_bytes() +
         memory_bytes_of(guess_) + memory_bytes_of(direction_);
}

}  // namespace halo
