// The stages of a step, which solver.hpp lists.
#include <cmath>

#include "grid/extent.hpp"
#include "numerics/fresh_doses.hpp"
#include "numerics/overdrafts.hpp"
#include "solver/solver.hpp"

namespace halo {
namespace {

/// A deposit travels as a word, with 20 bits for each coordinate and a bit for each of its two numbers that
/// is not 0, and then those numbers. A word of 0 ends the list. A deposit of nothing travels too, since it
/// turns a voxel's -0 into 0.
constexpr uint64_t has_amount = uint64_t{1} << 60, has_uptake = uint64_t{1} << 61,
                   is_deposit = uint64_t{1} << 62, coordinate_mask = (1 << 20) - 1;

void write_deposit(const VoxelDeposit& deposit, Bytes& out) {
  const auto [x, y, z] = deposit.voxel;
  const uint64_t flags = (deposit.amount != 0 ? has_amount : 0) | (deposit.uptake != 0 ? has_uptake : 0);
  put(out, is_deposit | flags | uint64_t(z) << 40 | uint64_t(y) << 20 | uint64_t(x));
  if (deposit.amount != 0) put(out, deposit.amount);
  if (deposit.uptake != 0) put(out, deposit.uptake);
}

void write_deposits(const Partition& partition, const StripedDeposits& deposits, Mail& mail) {
  const Tiling& takers = partition.deposit_takers;
  std::vector<Bytes*> messages;
  for (const Tile& taker : takers) messages.push_back(&mail.to(taker.node));
  deposits.for_each_shared([&](const VoxelDeposit& deposit) {
    const Bytes* written = nullptr;
    for (size_t taker = 0; taker < takers.size() && deposit.grid == partition.shape.grid; ++taker) {
      partition.shape.mesh.for_each_copy(deposit.voxel, takers[taker].range, [&](Voxel) {
        if (std::exchange(written, messages[taker]) != messages[taker])
          write_deposit(deposit, *messages[taker]);
      });
    }
  });
  for (const NodeIndex peer : partition.deposit_peers) {
    put(mail.to(peer), uint64_t{0});
    mail.expect(peer);
  }
}

void read_deposits(const Partition& partition, Mail& mail, StripedDeposits& deposits) {
  for (const NodeIndex peer : partition.deposit_peers) {
    Reader& in = mail.from(peer);
    for (uint64_t word = 0; (word = in.get<uint64_t>()) != 0;) {
      const auto coordinate = [&](int shift) {
        return static_cast<int32_t>(word >> shift & coordinate_mask);
      };
      const Voxel voxel{coordinate(0), coordinate(20), coordinate(40)};
      const double amount = (word & has_amount) != 0 ? in.get<double>() : 0;
      const double uptake = (word & has_uptake) != 0 ? in.get<double>() : 0;
      if (!contains({{}, partition.shape.rule.voxels}, voxel) || !std::isfinite(amount) ||
          !std::isfinite(uptake))
        throw Corrupt("a solver's message holds a deposit that no agent could have made");
      deposits.add(partition.shape.grid, voxel, amount, uptake, false);
    }
  }
}

/// Adds one sub-step's values to the means in the tiles `own`, which are whole after the last.
void add_to_means(const Processors& processors, const std::vector<VoxelRange>& own, const TileArrays& values,
                  int sub_step, int sub_steps, TileArrays& means) {
  const double divisor = sub_step + 1 == sub_steps ? sub_steps : 1;
  for (size_t tile = 0; tile < means.size(); ++tile) {
    processors.for_each_row(own[tile], [&](Voxel first, size_t width) {
      const double* row = values[tile].at(first);
      double* const sums = means[tile].at(first);
      if (sub_step == 0) std::fill_n(sums, width, 0.0);
      for (size_t i = 0; i < width; ++i) sums[i] = (sums[i] + row[i]) / divisor;
    });
  }
}

double largest_in(const Processors& processors, const std::vector<VoxelRange>& own,
                  const TileArrays& values) {
  std::vector<double> by_thread(processors.workers.threads());
  for (size_t tile = 0; tile < own.size(); ++tile) {
    processors.for_each_slab(own[tile], [&](const VoxelRange& slab, size_t thread) {
      double largest = by_thread[thread];
      for_each_row(slab, [&](Voxel first, size_t width) {
        largest = std::max(largest, std::ranges::max(std::span(values[tile].at(first), width)));
      });
      by_thread[thread] = largest;
    });
  }
  return std::ranges::max(by_thread);
}

/// Calls visit(tile, voxel) on all threads, for all that the arrays hold.
void for_each_held(Workers& workers, const TileArrays& arrays, const auto& visit) {
  for (size_t tile = 0; tile < arrays.size(); ++tile) {
    Processors{workers, Simd::scalar}.for_each_slab(
        arrays[tile].range(),
        [&](const VoxelRange& slab, size_t) { for_each_voxel(slab, [&](Voxel at) { visit(tile, at); }); });
  }
}

/// The greatest number(tile, voxel, the terms of its equation) in the tiles `own`, or 0.
double greatest_of(Workers& workers, const std::vector<VoxelRange>& own, const Equations& equations,
                   const TileArrays& values, const auto& number) {
  std::vector<double> by_thread(workers.threads());
  for (size_t tile = 0; tile < own.size(); ++tile) {
    Processors{workers, Simd::scalar}.for_each_slab(own[tile], [&](const VoxelRange& slab, size_t thread) {
      double greatest = by_thread[thread];
      equations.for_each_equation(values, tile, slab, [&](Voxel at, const Equations::Terms& terms) {
        greatest = std::max(greatest, number(tile, at, terms));
      });
      by_thread[thread] = greatest;
    });
  }
  return std::ranges::max(by_thread);
}

}  // namespace

/// Whether the grid takes deposits and diffuses in the step that reads state `step`.
bool Solver::is_due(const GridShape& shape, uint64_t step) const {
  const Values::Entry& entry = next_.grids_[shape.grid];
  return entry.substance == nullptr || (!entry.means && entry.substance->handle.advances_in(step));
}

bool Solver::changes_values(const Moment& moment) const {
  return std::ranges::any_of(shapes_, [&](const GridShape& shape) { return is_due(shape, moment.step); }) ||
         std::ranges::any_of(world_.grid_changes, [&](const detail::GridChange& change) {
           return next_.has(change.grid) && moment.fires(change.trigger);
         });
}

Task Solver::step(Moment moment, const Layout& before, const Layout& after, StripedDeposits& deposits) {
  if (!next_.grids_[shapes_[0].grid].partition->own.empty()) {
    std::vector<Task> tasks;
    tasks.push_back(share_deposits(moment.step, deposits));
    tasks.push_back(advance_substances(moment));
    for (const GridShape& shape : shapes_) {
      if (!is_due(shape, moment.step)) continue;
      const Values::Entry& entry = next_.grids_[shape.grid];
      Workspace& workspace = workspaces_[shape.grid];
      if (entry.substance == nullptr) {
        if (!workspace.explicit_grid)
          workspace.explicit_grid =
              std::make_unique<ExplicitGrid>(world_.grids[shape.grid], entry.partition, processors_);
        workspace.explicit_grid->follow(entry.partition);
        tasks.push_back(workspace.explicit_grid->diffuse(mail_, *entry.arrays, deposits, workspace.next));
        tasks.back().note_grid(shape.grid);
      } else if (workspace.implicit_grid) {
        workspace.implicit_grid->follow(before, entry.partition);
      } else {
        workspace.implicit_grid = std::make_unique<ImplicitGrid>(world_, *entry.substance, before,
                                                                 entry.partition, processors_, tuning_);
      }
    }
    for (Task task = hold_fixed_voxels(moment); task.run();) co_yield next_round;
    while (run_all(tasks)) co_yield next_round;
    for (const GridShape& shape : shapes_) {
      for (Task task = finish_grid(shape, moment, deposits); task.run();) co_yield next_round;
    }
    deposits.clear(processors_.workers);
  }
  if (&before == &after) co_return;
  for (Task task = hand_over(after); task.run();) co_yield next_round;
}

/// Every node that needs a voxel's deposits gets them all, and their sums are exact, so all agree.
Task Solver::share_deposits(uint64_t step, StripedDeposits& deposits) {
  for (const GridShape& shape : shapes_) {
    if (is_due(shape, step)) write_deposits(*next_.grids_[shape.grid].partition, deposits, mail_);
  }
  co_yield next_round;
  for (const GridShape& shape : shapes_) {
    if (!is_due(shape, step)) continue;
    read_deposits(*next_.grids_[shape.grid].partition, mail_, deposits);
    if (workspaces_[shape.grid].implicit_grid)
      workspaces_[shape.grid].implicit_grid->equations().set_rates(deposits);
  }
}

Task Solver::hold_fixed_voxels(const Moment& moment) {
  for (const SubstanceRule& rule : *next_.substances_) {
    const Holding holding = rule.handle.advances_in(moment.step) ? rule.holding(world_, moment) : Holding{};
    if (holding.hold == nullptr) continue;
    const uint64_t ours = workspaces_[rule.handle.index].implicit_grid->equations().hold(holding);
    if (holding.steps_since >= rule.handle.every) continue;
    Dose voxels;
    voxels.in_fixed.add(static_cast<double>(ours));
    const std::vector<NodeIndex>& nodes = next_.grids_[rule.handle.index].partition->nodes;
    for (Task task = all_reduce(mail_, nodes, tuning_.fan_out, voxels); task.run();) co_yield next_round;
    rule.check_hold(moment.step, voxels.in_fixed.rounded() > 0);
  }
}

Task Solver::advance_substances(const Moment& moment) {
  const uint64_t step = moment.step;
  co_yield next_round;  // for the deposits
  for (int sub_step = 0;; ++sub_step) {
    std::vector<const SubstanceRule*> due;
    for (const SubstanceRule& rule : *next_.substances_) {
      if (rule.handle.advances_in(step) && sub_step < rule.sub_steps) due.push_back(&rule);
    }
    if (due.empty()) co_return;

    std::vector<SharedArrays> start;
    for (const Values::Entry& entry : next_.grids_) start.push_back(entry.arrays);
    std::vector<SharedArrays> seen = start;
    for (const SubstanceRule* rule : due) {
      for (Task task = discount_doses(*rule, moment, sub_step, start, seen[rule->handle.index]); task.run();)
        co_yield next_round;
    }
    for (Task task = react(due, step, seen, start); task.run();) co_yield next_round;
    std::vector<Task> tasks;
    for (const SubstanceRule* rule : due) {
      ImplicitGrid& grid = *workspaces_[rule->handle.index].implicit_grid;
      tasks.push_back(grid.sub_step(mail_, step, next_.grids_[rule->handle.index].arrays));
      tasks.back().note_grid(rule->handle.index);
    }
    while (run_all(tasks)) co_yield next_round;
    const std::vector<Mixture> mixtures = mixtures_of(due);
    for (const Mixture& mixture : mixtures) {
      for (Task task = try_suspects(mixture, step, find_suspects(mixture, step, sub_step, start));
           task.run();)
        co_yield next_round;
    }

    tasks.clear();
    for (const SubstanceRule* rule : due) {
      if (!rule->settings->metered) continue;
      const Partition& partition = *next_.grids_[rule->handle.mean].partition;
      std::shared_ptr<TileArrays>& means = workspaces_[rule->handle.mean].next;
      if (sub_step == 0) means = partition.new_arrays();
      add_to_means(processors_, partition.own, *next_.grids_[rule->handle.index].arrays, sub_step,
                   rule->sub_steps, *means);
      if (sub_step + 1 == rule->sub_steps) tasks.push_back(partition.margins.run(mail_, *means, *means));
    }
    while (run_all(tasks)) co_yield next_round;
  }
}

/// Lowers `seen` where a fresh dose fades within the sub-step. See fresh_doses.hpp.
Task Solver::discount_doses(const SubstanceRule& rule, const Moment& moment, int sub_step,
                            const std::vector<SharedArrays>& start, SharedArrays& seen) {
  const FreshDoses doses(world_, rule, moment, sub_step);
  if (!doses.may_be_any()) co_return;
  const Partition& partition = *next_.grids_[rule.handle.index].partition;
  ImplicitGrid& grid = *workspaces_[rule.handle.index].implicit_grid;
  const TileArrays& values = *start[rule.handle.index];
  Workers& workers = processors_.workers;
  const auto agree_on = [&](Greatest& number) {
    return all_reduce(mail_, partition.nodes, tuning_.fan_out, number);
  };
  Greatest removal{greatest_of(workers, partition.own, grid.equations(), values,
                               [](size_t, Voxel, const Equations::Terms& terms) { return terms.removal; })};
  for (Task task = agree_on(removal); task.run();) co_yield next_round;
  if (!doses.is_fast(removal.value)) co_return;

  TileArrays newest = values, earlier = values;
  for_each_held(workers, values, [&](size_t tile, Voxel at) {
    const FreshDoses::Amounts amounts = doses.in(partition.shape.mesh.wrap(at), *values[tile].at(at));
    *newest[tile].at(at) = amounts.newest, *earlier[tile].at(at) = amounts.earlier;
  });
  Greatest rise{std::max(largest_in(processors_, partition.own, newest),
                         largest_in(processors_, partition.own, earlier))};
  for (Task task = agree_on(rise); task.run();) co_yield next_round;
  if (rise.value == 0) co_return;
  rise.value = std::max(rise.value, largest_in(processors_, partition.own, values));
  for (Task task = agree_on(rise); task.run();) co_yield next_round;

  grid.equations().react(world_, moment.step, start, values);
  TileArrays& gains = grid.equations().reacted();
  for_each_held(workers, gains,
                [&](size_t tile, Voxel at) { *gains[tile].at(at) = std::max(*gains[tile].at(at), 0.0); });
  const auto made_of = [&](const auto& value_at) {
    const auto arrays = std::make_shared<TileArrays>(values);
    for_each_held(workers, values, [&](size_t tile, Voxel at) {
      *(*arrays)[tile].at(at) = value_at([&](const TileArrays& any) { return *any[tile].at(at); });
    });
    return SharedArrays(arrays);
  };
  SharedArrays plain = start[rule.handle.index];
  SharedArrays raised = made_of([&](auto of) { return of(values) + rise.value; });
  SharedArrays dosed = made_of([&](auto of) { return of(values) + of(earlier); });
  const std::array trials{&plain, &raised, &dosed};
  for (SharedArrays* trial : trials) {
    for (Task task = grid.sub_step(mail_, moment.step, *trial); task.run();) co_yield next_round;
  }
  seen = made_of([&](auto of) {
    return FreshDoses::seen(of(values), of(newest), {of(*plain), of(*raised), of(*dosed)}, rise.value);
  });
}

/// Throws ModelFailure if reactions would take more than there is.
Task Solver::react(const std::vector<const SubstanceRule*>& due, uint64_t step,
                   const std::vector<SharedArrays>& seen, const std::vector<SharedArrays>& start) {
  std::vector<Equations::Overdraft> worst(start.size());
  std::vector<Greatest> largest(start.size()), overdrafts(start.size());
  std::vector<Task> tasks;
  for (const SubstanceRule* rule : due) {
    const uint32_t grid = rule->handle.index;
    worst[grid] = workspaces_[grid].implicit_grid->equations().react(world_, step, seen, *start[grid]);
    if (rule->yields.empty()) continue;
    const Partition& partition = *next_.grids_[grid].partition;
    largest[grid].value = largest_in(processors_, partition.own, *start[grid]);
    overdrafts[grid].value = worst[grid].amount;
    tasks.push_back(all_reduce(mail_, partition.nodes, tuning_.fan_out, largest[grid]));
    tasks.push_back(all_reduce(mail_, partition.nodes, tuning_.fan_out, overdrafts[grid]));
  }
  while (run_all(tasks)) co_yield next_round;
  const std::vector<Mixture> mixtures = mixtures_of(due);
  for (const Mixture& mixture : mixtures) {
    const bool is_unsettled = std::ranges::any_of(mixture, [&](const SubstanceRule* rule) {
      return rule->needs_settling(overdrafts[rule->handle.index].value, largest[rule->handle.index].value);
    });
    if (!is_unsettled) continue;
    for (Task task = settle_overdrafts(mixture, step, seen, start, largest, worst); task.run();)
      co_yield next_round;
  }
}

/// See overdrafts.hpp. The last four lists are by grid, and `worst` has our own voxels.
Task Solver::settle_overdrafts(const Mixture& mixture, uint64_t step, const std::vector<SharedArrays>& seen,
                               const std::vector<SharedArrays>& start, const std::vector<Greatest>& largest,
                               const std::vector<Equations::Overdraft>& worst) {
  const Partition& partition = *next_.grids_[mixture[0]->handle.index].partition;
  std::vector<Overdrafts::Stock> stocks;
  for (const SubstanceRule* rule : mixture) {
    const uint32_t grid = rule->handle.index;
    Equations& equations = workspaces_[grid].implicit_grid->equations();
    const auto is_supplied = [&](size_t tile, Voxel at, const Equations::Terms& terms) {
      return rule->is_supplied(*(*start[grid])[tile].at(at), *equations.reacted()[tile].at(at), terms.gain)
                 ? 1.0
                 : 0.0;
    };
    Greatest supply;
    if (!rule->yields.empty())
      supply.value = greatest_of(processors_.workers, partition.own, equations, *start[grid], is_supplied);
    for (Task task = all_reduce(mail_, partition.nodes, tuning_.fan_out, supply); task.run();)
      co_yield next_round;
    stocks.push_back({largest[grid].value, supply.value > 0});
  }
  std::vector by_thread(processors_.workers.threads(), Overdrafts(world_, mixture, step, stocks));
  for (size_t tile = 0; tile < partition.own.size(); ++tile) {
    const VoxelRange range = partition.shape.mesh.widened(partition.own[tile], Multigrid::margin);
    Processors{processors_.workers, Simd::scalar}.for_each_slab(range, [&](const VoxelRange& slab,
                                                                           size_t thread) {
      std::vector<double> values(mixture.size()), levels(mixture.size());
      for_each_voxel(slab, [&](Voxel at) {
        for (size_t i = 0; i < mixture.size(); ++i) {
          const uint32_t grid = mixture[i]->handle.index;
          values[i] = *(*start[grid])[tile].at(at), levels[i] = *(*seen[grid])[tile].at(at);
        }
        const std::span<const double> net =
            by_thread[thread].settle(partition.shape.mesh.wrap(at), values, levels);
        for (size_t i = 0; i < net.size(); ++i) {
          TileArrays& reacted = workspaces_[mixture[i]->handle.index].implicit_grid->equations().reacted();
          if (!reacted.empty()) *reacted[tile].at(at) = net[i];
        }
      });
    });
  }
  for (size_t i = 0; i < mixture.size(); ++i) {
    const Equations::Overdraft& own = worst[mixture[i]->handle.index];
    if (std::ranges::any_of(by_thread, [&](const Overdrafts& some) { return some.is_harmful(i); }))
      mixture[i]->fail_as_overdrawn(world_, step, own.voxel, own.value, own.loss);
  }
}

/// Takes further sub-steps, whose results are dropped, until no node has a suspect. Throws ModelFailure.
Task Solver::try_suspects(const Mixture& mixture, uint64_t step, std::vector<SuspectedSwing> suspects) {
  const Partition& partition = *next_.grids_[mixture[0]->handle.index].partition;
  std::vector<SharedArrays> values;
  for (const Values::Entry& entry : next_.grids_) values.push_back(entry.arrays);
  for (Greatest left{static_cast<double>(suspects.size())};;) {
    for (Task task = all_reduce(mail_, partition.nodes, tuning_.fan_out, left); task.run();)
      co_yield next_round;
    if (std::exchange(left.value, 0) == 0) co_return;
    std::vector<Task> tasks;
    for (const SubstanceRule* rule : mixture) {
      ImplicitGrid& grid = *workspaces_[rule->handle.index].implicit_grid;
      grid.equations().react(world_, step, values, *values[rule->handle.index]);
      tasks.push_back(grid.sub_step(mail_, step, values[rule->handle.index]));
    }
    while (run_all(tasks)) co_yield next_round;
    for (size_t tile = 0; tile < partition.own.size(); ++tile) {
      for (SuspectedSwing& suspect : suspects) {
        if (!contains(partition.own[tile], suspect.voxel)) continue;
        const double value = *(*values[suspect.rule->handle.index])[tile].at(suspect.voxel);
        left.value += suspect.stays_after(value, world_, step) ? 1 : 0;
      }
    }
  }
}

/// In our tiles, after a sub-step from the values `start`.
std::vector<SuspectedSwing> Solver::find_suspects(const Mixture& mixture, uint64_t step, int sub_step,
                                                  const std::vector<SharedArrays>& start) const {
  std::vector<std::vector<SuspectedSwing>> by_thread(processors_.workers.threads());
  const std::vector<VoxelRange>& tiles = next_.grids_[mixture[0]->handle.index].partition->own;
  const Processors plain{processors_.workers, Simd::scalar};
  for (size_t tile = 0; tile < tiles.size(); ++tile) {
    plain.for_each_slab(tiles[tile], [&](const VoxelRange& slab, size_t thread) {
      SwingTest test(world_, mixture, step, sub_step);
      std::vector<SwingTest::Move> moves;
      for_each_row(slab, [&](Voxel first, size_t width) {
        const VoxelRange row{first, {slab.high[0], first[1] + 1, first[2] + 1}};
        moves.resize(width * mixture.size());
        const auto moves_in = [&](Voxel at) {
          return std::span(moves).subspan((at[0] - first[0]) * mixture.size(), mixture.size());
        };
        for (size_t i = 0; i < mixture.size(); ++i) {
          const uint32_t grid = mixture[i]->handle.index;
          const VoxelArray &before = (*start[grid])[tile], &after = (*next_.grids_[grid].arrays)[tile];
          const auto note = [&](Voxel at, const Equations::Terms& terms) {
            moves_in(at)[i] = {*before.at(at), *after.at(at), terms.gain, terms.removal, terms.is_fixed};
          };
          workspaces_[grid].implicit_grid->equations().for_each_equation(*start[grid], tile, row,
                                                                         std::cref(note));
        }
        for_each_voxel(row, [&](Voxel at) { test.check(at, moves_in(at), by_thread[thread]); });
      });
    });
  }
  std::vector<SuspectedSwing> all;
  for (const std::vector<SuspectedSwing>& some : by_thread) all.insert(all.end(), some.begin(), some.end());
  return all;
}

/// Applies the changes that fire, and then the last share of an explicit grid's deposits.
Task Solver::finish_grid(const GridShape& shape, const Moment& moment, const StripedDeposits& deposits) {
  Values::Entry& entry = next_.grids_[shape.grid];
  Workspace& workspace = workspaces_[shape.grid];
  std::shared_ptr<TileArrays> arrays = std::move(workspace.next);
  for (const detail::GridChange& change : world_.grid_changes) {
    if (change.grid != shape.grid || !moment.fires(change.trigger)) continue;
    if (!arrays) *(arrays = entry.partition->new_arrays()) = *entry.arrays;
    Dose dose = this->change(shape, change, moment.step, *arrays);
    if (entry.substance == nullptr || !entry.substance->settings->fixed) continue;
    for (Task task = all_reduce(mail_, entry.partition->nodes, tuning_.fan_out, dose); task.run();)
      co_yield next_round;
    entry.substance->check_change(moment.step, dose.in_fixed.rounded(), dose.in_others.rounded());
  }
  if (!arrays) co_return;
  if (workspace.explicit_grid) workspace.explicit_grid->finish(deposits, *arrays);
  entry.partition->fill_beyond_walls(*arrays, processors_.workers);
  entry.arrays = std::move(arrays);
}

Dose Solver::change(const GridShape& shape, const detail::GridChange& change, uint64_t step,
                    TileArrays& arrays) const {
  const Values::Entry& entry = next_.grids_[shape.grid];
  const bool has_fixed = entry.substance != nullptr && entry.substance->settings->fixed;
  Dose dose;
  for (size_t tile = 0; tile < arrays.size(); ++tile) {
    const auto change_voxel = [&](Voxel voxel) {
      double& value = *arrays[tile].at(voxel);
      const double before = value;
      value = changed_value(world_, change, step, before, shape.rule.centre(shape.mesh.wrap(voxel)));
      if (has_fixed && contains(entry.partition->own[tile], voxel))
        (entry.substance->fixed(voxel) ? dose.in_fixed : dose.in_others).add(std::abs(value - before));
    };
    shape.mesh.for_each_image(voxels_changed(world_, change), arrays[tile].range(),
                              [&](const VoxelRange& part, Voxel) { for_each_voxel(part, change_voxel); });
  }
  return dose;
}

}  // namespace halo
