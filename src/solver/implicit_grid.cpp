#include "solver/implicit_grid.hpp"

#include <cmath>

namespace halo {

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
  for (int cycle = 0; cycle < SubstanceRule::most_cycles; ++cycle) {
    const TileArrays& guess = cycle == 0 ? *start : guess_;
    equations_.set_residual(*start, guess);
    for (Task task = multigrid_.cycle(mail, *correction); task.run();) co_yield next_round;

    Totals totals = equations_.measure(*start, guess, *correction, cycle == 0 ? nullptr : &direction_);
    std::vector<Task> tasks;
    tasks.push_back(partition_->margins.run(mail, *correction, *correction));
    tasks.push_back(all_reduce(mail, partition_->nodes, fan_out_, totals));
    while (run_all(tasks)) co_yield next_round;

    const double demand = totals.sums[Totals::demand].rounded();
    had_demand |= demand > 0;
    if (!std::isfinite(totals.sums[Totals::supply].rounded() + demand)) break;
    if (const std::optional<double> scale = scale_if_solved(totals)) {
      equations_.finish(guess, *scale, *correction);
      partition_->fill_beyond_walls(*correction, processors_.workers);
      values = correction;
      co_return;
    }
    descend(totals, cycle == 0, guess, *correction);
  }
  rule_.fail_as_unsolved(state, had_demand);
}

/// The factor on all values that makes the mass balance exactly.
std::optional<double> ImplicitGrid::scale_if_solved(const Totals& totals) const {
  const double supply = totals.sums[Totals::supply].rounded(), demand = totals.sums[Totals::demand].rounded();
  const auto [largest, change, last_change] = totals.maxima;
  const double tolerance = rule_.settings->tolerance;
  if (last_change > tolerance * (rule_.varying ? std::max(change, largest / 1024) : largest)) return {};
  if (std::abs(supply - demand) > tolerance * demand && supply > SubstanceRule::negligible_supply) return {};
  return demand > 0 ? supply / demand : 1;
}

/// Moves the guess to the least error along the part of the correction that is conjugate to the last move.
void ImplicitGrid::descend(const Totals& totals, bool first, const TileArrays& from,
                           const TileArrays& correction) {
  const double overlap = totals.sums[Totals::overlap].rounded();
  double kept = !first && curvature_ > 0 ? overlap / curvature_ : 0;
  curvature_ = totals.sums[Totals::curvature].rounded() - kept * overlap;
  double length = totals.sums[Totals::slope].rounded() / curvature_;
  if (!(curvature_ > 0 && std::isfinite(length))) {
    kept = curvature_ = 0;
    length = 1;
  }
  for (TileArrays* arrays : {&guess_, &direction_}) {
    if (arrays->empty()) *arrays = arrays_for(partition_->shape.mesh, partition_->held, partition_->self);
  }
  for (size_t tile = 0; tile < guess_.size(); ++tile) {
    processors_.for_each_row(guess_[tile].range(), [&, kept, length](Voxel voxel, size_t width) {
      const double *last = from[tile].at(voxel), *proposed = correction[tile].at(voxel);
      double *const direction = direction_[tile].at(voxel), *const guess = guess_[tile].at(voxel);
      HALO_INDEPENDENT
      for (size_t i = 0; i < width; ++i) {
        direction[i] = proposed[i] - kept * direction[i];
        guess[i] = last[i] + length * direction[i];
      }
    });
  }
}

uint64_t ImplicitGrid::memory_bytes() {
  return multigrid_.memory_bytes() + equations_.memory_bytes() + memory_bytes_of(guess_) +
         memory_bytes_of(direction_);
}

}  // namespace halo
