#include "solver/implicit_grid.hpp"

#include <cmath>

#include "base/memory_credit.hpp"
#include "numerics/elimination.hpp"

namespace halo {
namespace {

bool is_supplied(const Totals& totals) {
  return totals.sums[Totals::supply].rounded() > SubstanceRule::negligible_supply;
}

/// The value of which errors are a share: the candidate's largest, unless the answer is next to nothing.
double size_of(const Totals& totals) {
  return std::max(totals.maxima[is_supplied(totals) ? Totals::highest : Totals::largest],
                  GridRule::negligible);
}

double lowest_of(const Totals& totals) {
  return is_supplied(totals) ? 1 / totals.maxima[Totals::faintness] : INFINITY;
}

bool is_uneven(const Findings& findings, double tolerance) {
  const double contrast = findings.maxima[Findings::fastest] * findings.maxima[Findings::slowest];
  return SubstanceRule::rounding * contrast > tolerance;
}

void add_to(TileArrays& sums, const TileArrays& terms, const Processors& processors) {
  for (size_t tile = 0; tile < sums.size(); ++tile) {
    processors.for_each_row(sums[tile].range(), [&](Voxel first, size_t width) {
      const double* const from = terms[tile].at(first);
      double* const to = sums[tile].at(first);
      for (size_t i = 0; i < width; ++i) to[i] += from[i];
    });
  }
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
  const std::shared_ptr<TileArrays> result = partition_->new_arrays();
  const double most = rule_.most_amplification();
  findings_ = {};
  amplification_ = rule_.amplification;
  has_result_ = false;
  if (rule_.surveyed || amplification_ > most) {
    for (Task task = survey(mail, state, *start); task.run();) co_yield next_round;
    if (findings_.maxima[Findings::enclosed] == 0)
      amplification_ = std::min(amplification_, findings_.maxima[Findings::retention]);
  }
  const bool iterates = !is_uneven(findings_, rule_.settings->tolerance);
  if (iterates && amplification_ > most) {
    for (Task task = iterate(mail, state, Goal::amplification, *start, *result); task.run();)
      co_yield next_round;
  }
  if (iterates && amplification_ <= most) {
    for (Task task = iterate(mail, state, Goal::values, *start, *result); task.run();) co_yield next_round;
  }
  if (has_result_ && has_traces_) {
    for (Task task = resolve_traces(mail, state, *start, *result); task.run();) co_yield next_round;
  }
  if (!has_result_) {
    // A failed iteration may have left infinities, which would spoil even a product with 0.
    guess_.clear();
    direction_.clear();
    multigrid_.clear_corrections();
    *result = new_zeros();
    for (Task task = eliminate(mail, state, *start, *result); task.run();) co_yield next_round;
  }
  partition_->fill_beyond_walls(*result, processors_.workers);
  values = result;
}

Task ImplicitGrid::resolve_traces(Mail& mail, uint64_t state, const TileArrays& start, TileArrays& result) {
  const double faintest = std::max(SubstanceRule::faintest_trace * size_, GridRule::negligible);
  const TileArrays* const ways_out = search_.scales.enclosed > 0 ? &survey_.scales() : nullptr;
  const std::shared_ptr<TileArrays> refined = partition_->new_arrays();
  fit_arrays(trace_residual_, partition_->shape.mesh, partition_->held, partition_->self);
  while ((size_ = SubstanceRule::trace_level(size_, amplification_)) > faintest) {
    equations_.set_residual_of({size_, ways_out}, start, result, trace_residual_);
    for (Task task = iterate(mail, state, Goal::traces, start, *refined); task.run();) co_yield next_round;
    if (!has_result_) *refined = new_zeros();
    if (!has_result_ || !has_traces_) co_return;
    equations_.finish(result, 1, *refined);
    std::swap(result, *refined);
  }
  equations_.isolate({faintest, ways_out}, start, result);
  for (Task task = partition_->margins.run(mail, result, result); task.run();) co_yield next_round;
}

/// Lowers `amplification_`, or turns `correction` into the result, or into what the traces lack. It may fail.
Task ImplicitGrid::iterate(Mail& mail, uint64_t state, Goal goal, const TileArrays& start,
                           TileArrays& correction) {
  const TileArrays* const right = goal == Goal::values   ? nullptr
                                  : goal == Goal::traces ? &trace_residual_
                                                         : &survey_.scales();
  const TileArrays zeros = right != nullptr ? new_zeros() : TileArrays();
  const TileArrays& first = right != nullptr ? zeros : start;
  const bool is_sealed = rule_.surveyed && findings_.maxima[Findings::sealed] != 0;
  has_result_ = false;
  if (goal == Goal::amplification) size_ = SubstanceRule::probe_excess;
  search_ = {.is_sealed = is_sealed,
             .is_local = goal == Goal::traces ? search_.is_local : is_sealed,
             .scales = {.allowed_error = goal == Goal::values ? rule_.allowed_error : 0,
                        .enclosed = findings_.maxima[Findings::enclosed]}};
  for (int cycle = 0; cycle < rule_.most_cycles; ++cycle) {
    if (cycle == SubstanceRule::most_multigrid_cycles && !search_.is_local) {
      for (Task task = survey(mail, state, start); task.run();) co_yield next_round;
      search_.is_sealed = findings_.maxima[Findings::sealed] != 0;
      search_.is_local = true;
      search_.curvature = 0;
    }
    const TileArrays& guess = cycle == 0 ? first : guess_;
    if (search_.is_fresh) {
      equations_.set_residual(start, guess, right);
    } else {
      equations_.move_residual(start, search_.length, direction_);
    }
    if (search_.is_local) {
      survey_.correct(*partition_, processors_, multigrid_.finest().residual, correction);
    } else {
      for (Task task = multigrid_.cycle(mail, correction); task.run();) co_yield next_round;
    }

    Totals totals =
        equations_.measure(start, guess, correction, cycle == 0 ? nullptr : &direction_, search_.scales);
    std::vector<Task> tasks;
    tasks.push_back(partition_->margins.run(mail, correction, correction));
    tasks.push_back(all_reduce(mail, partition_->nodes, fan_out_, totals));
    while (run_all(tasks)) co_yield next_round;

    const double supply = totals.sums[Totals::supply].rounded(),
                 demand = totals.sums[Totals::demand].rounded();
    if (!std::isfinite(supply + demand)) break;
    search_.drift += SubstanceRule::rounding * totals.maxima[Totals::largest];
    // The factor makes the mass balance exactly, but would carry some across a wall.
    const double scale = demand > 0 && !search_.is_sealed ? supply / demand : 1;
    if (goal == Goal::amplification && ends_probe(totals)) co_return;
    if (goal == Goal::traces && search_.is_fresh && totals.maxima[Totals::excess] <= size_) {
      add_to(correction, guess, processors_);
      has_result_ = true;
      has_traces_ = cycle > 0 || totals.maxima[Totals::last_change] > 0;
      co_return;
    }
    if (goal == Goal::values) {
      size_ = size_of(totals);
      if (search_.is_fresh && is_solved(totals, scale)) {
        equations_.finish(guess, scale, correction);
        has_traces_ = lowest_of(totals) < SubstanceRule::trace_level(size_, amplification_);
        for (Task task = check_levels(mail, correction); task.run();) co_yield next_round;
        co_return;
      }
      search_.scales.allowed_error = rule_.error_allowed_by(lowest_of(totals), size_);
    }
    descend(totals, guess, correction);
    plan_next_cycle(totals.maxima[Totals::excess]);
  }
}

/// Fails if the equations have no answer.
Task ImplicitGrid::survey(Mail& mail, uint64_t state, const TileArrays& start) {
  for (Task task = survey_.run(mail, *partition_, fan_out_, equations_, start, findings_); task.run();)
    co_yield next_round;
  if (findings_.maxima[Findings::piles_up] != 0)
    rule_.fail_as_unsolved(state, findings_.maxima[Findings::removes] != 0);
}

/// If A(x) falls short of each diagonal by at most a share `unmet`, the amplification is at most the largest
/// x over 1 - `unmet`.
bool ImplicitGrid::ends_probe(const Totals& totals) {
  const auto [largest, change, last_change, highest, excess, faintness] = totals.maxima;
  const double reach = highest + 2 * last_change, unmet = SubstanceRule::rounding * (excess + reach / 2);
  if (reach > SubstanceRule::probe_overshoot * rule_.most_amplification()) return true;
  if (!(search_.is_fresh && excess <= SubstanceRule::probe_excess && unmet < 0.5)) return false;
  amplification_ = highest / (1 - unmet);
  return true;
}

/// A place with no way out must be level, and have the mass that it had. No residual shows either.
Task ImplicitGrid::check_levels(Mail& mail, const TileArrays& result) {
  has_result_ = true;
  if (search_.scales.enclosed == 0) co_return;
  for (Task task = survey_.find_jump(mail, *partition_, fan_out_, equations_, result, findings_); task.run();)
    co_yield next_round;
  const auto longest_path = static_cast<double>(VoxelRange{{}, rule_.grid.voxels}.count());
  has_result_ =
      findings_.maxima[Findings::jump] * longest_path + search_.drift <= rule_.settings->tolerance * size_;
}

/// The first node takes all equations, and gives each node the values that it holds.
Task ImplicitGrid::eliminate(Mail& mail, uint64_t state, const TileArrays& start, TileArrays& result) {
  require_few_voxels(rule_, state);
  const Mesh& mesh = partition_->shape.mesh;
  const Tile whole{partition_->nodes[0], {{}, mesh.cells}};
  const bool solves = whole.node == partition_->self;
  if (solves) {
    const MemoryCredit credit;
    MemoryCredit::claim(elimination_bytes_per_voxel * whole.range.count());
  }
  for (size_t tile = 0; tile < start.size(); ++tile) {
    Bytes& out = mail.to(whole.node);
    equations_.for_each_equation(start, tile, partition_->own[tile],
                                 [&](Voxel voxel, const Equations::Terms& terms) {
                                   put(out, VoxelEquation{terms.gain,
                                                          terms.removal,
                                                          *start[tile].at(voxel),
                                                          {terms.links[1], terms.links[3], terms.links[5]}});
                                 });
  }
  for (const NodeIndex node : partition_->nodes) {
    if (solves) mail.expect(node);
  }
  co_yield next_round;

  TileArrays solved = arrays_for(mesh, {whole}, partition_->self);
  if (solves) {
    const auto index = [&](Voxel at) {
      return at[0] + size_t{1} * mesh.cells[0] * (at[1] + size_t{1} * mesh.cells[1] * at[2]);
    };
    std::vector<VoxelEquation> equations(whole.range.count());
    for (const Tile& tile : partition_->tiles)
      for_each_voxel(tile.range,
                     [&](Voxel at) { equations[index(at)] = mail.from(tile.node).get<VoxelEquation>(); });
    const std::vector<double> values = solve_by_elimination(rule_, state, equations);
    for_each_voxel(whole.range, [&](Voxel at) { *solved[0].at(at) = values[index(at)]; });
  }
  const Transfer back(mesh, {whole}, partition_->held, partition_->self, false);
  for (Task task = back.run(mail, solved, result); task.run();) co_yield next_round;
  equations_.finish(new_zeros(), 1, result);
}

/// If no voxel's residual is above its rate of removal times some number, then no voxel's error is above that
/// number. `excess` tests this, with half of the tolerance. The other half is for the factor that balances
/// mass. What `excess` puts down to rounding, and the residual's own rounding error, are amplified, and must
/// fit too.
bool ImplicitGrid::is_solved(const Totals& totals, double scale) const {
  const double supply = totals.sums[Totals::supply].rounded(), demand = totals.sums[Totals::demand].rounded();
  const auto [largest, change, last_change, highest, excess, faintness] = totals.maxima;
  const double tolerance = rule_.settings->tolerance;
  if (last_change > tolerance * (rule_.varying ? std::max(change, largest / 1024) : largest)) return false;
  const double size = size_of(totals), hidden = SubstanceRule::rounding * amplification_;
  const double allowed = search_.scales.allowed_error;
  if (excess > size || excess * allowed > lowest_of(totals) / 2 + SubstanceRule::rounding * size)
    return false;
  const double error = (excess * (allowed + hidden) + hidden * (size / 2 + last_change)) +
                       (supply > 0 ? std::abs(scale - 1) * highest : 0);
  if (!(error <= tolerance * size)) return false;
  const double imbalance = rule_.allowed_imbalance(amplification_, search_.scales.enclosed > 0);
  return std::abs(supply - demand) <= imbalance * demand || supply <= SubstanceRule::negligible_supply;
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
  search_.direction_drift =
      SubstanceRule::rounding * totals.maxima[Totals::largest] + std::abs(kept) * search_.direction_drift;
  search_.drift += std::abs(length) * search_.direction_drift;
  for (TileArrays* arrays : {&guess_, &direction_}) {
    if (arrays->empty()) *arrays = new_zeros();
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
void ImplicitGrid::plan_next_cycle(double excess) {
  if (std::exchange(search_.scales.magnifier, rule_.magnifier(size_)) != rule_.magnifier(size_))
    search_.curvature = 0;
  if (!search_.is_local) return;
  if (search_.is_fresh) search_.fresh_excess = excess;
  search_.is_fresh = excess <= std::min(search_.fresh_excess, size_) / 2;
  if (search_.is_fresh) search_.curvature = 0;
}

TileArrays ImplicitGrid::new_zeros() const {
  return arrays_for(partition_->shape.mesh, partition_->held, partition_->self);
}

uint64_t ImplicitGrid::memory_bytes() {
  return multigrid_.memory_bytes() + equations_.memory_bytes() + survey_.memory_bytes() +
         memory_bytes_of(guess_) + memory_bytes_of(direction_) + memory_bytes_of(trace_residual_);
}

}  // namespace halo
